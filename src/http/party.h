// How the users of one loop share what is scarce.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

namespace tidelock::http {

enum class Room : std::uint8_t { kAnyRequest, kUpkeepOnly, kLargeBody, kLast = kLargeBody };

// Counts the places that one user of a loop has in each Budget. While it is in a group, it has no
// share but the group's.
class Party {
 public:
  explicit Party(std::shared_ptr<Party> group = nullptr) : group_(std::move(group)) {}

  [[nodiscard]] bool is_in_group() const { return group_ != nullptr; }
  void leave_group() {
    if (!group_) return;
    for (std::size_t room = 0; room < places_.size(); ++room) {
      group_->places_[room] -= places_[room];
    }
    group_.reset();
  }

  [[nodiscard]] std::size_t share_used(Room room) const {
    return (group_ ? group_->places_ : places_)[index(room)];
  }

  void add_place(Room room) {
    ++places_[index(room)];
    if (group_) ++group_->places_[index(room)];
  }
  void remove_place(Room room) {
    --places_[index(room)];
    if (group_) --group_->places_[index(room)];
  }

 private:
  static std::size_t index(Room room) { return static_cast<std::size_t>(room); }

  std::shared_ptr<Party> group_;
  std::array<std::size_t, static_cast<std::size_t>(Room::kLast) + 1> places_{};
};

// A party may have seven eighths of the places that the other parties have left. So one alone can
// use most of a budget, and there is still room for the next. A few parties would fill it that way,
// so in the last sixteenth a party may have only a sixteenth as many places as are free.
class Budget {
 public:
  // Takes one place for as long as it lives. Ask has_room_for() first.
  class Place {
   public:
    Place(Budget& budget, std::shared_ptr<Party> party)
        : budget_(budget), party_(std::move(party)) {
      --budget_.free_;
      party_->add_place(budget_.room_);
    }
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      ++budget_.free_;
      party_->remove_place(budget_.room_);
    }

   private:
    Budget& budget_;
    std::shared_ptr<Party> party_;
  };

  Budget(Room room, std::size_t places)
      : room_(room), reserve_(places / kReserveDivisor), free_(places) {}

  [[nodiscard]] bool has_room_for(const Party& party) const {
    const std::size_t used = party.share_used(room_);
    return free_ > reserve_ ? used < kUsedPerFreePlace * free_ : used * kReserveDivisor < free_;
  }

 private:
  static constexpr std::size_t kUsedPerFreePlace = 7;
  static constexpr std::size_t kReserveDivisor = 16;

  Room room_;
  std::size_t reserve_;
  std::size_t free_;
};

}  // namespace tidelock::http
