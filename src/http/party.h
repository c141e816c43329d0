// How the users of one loop share what is scarce.
#pragma once

#include <boost/intrusive/list.hpp>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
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
// Dozens can still fill it, so a party with few places may displace one of the largest party's.
class Budget {
 public:
  // Takes one place for as long as it lives. Make sure of room first. `displace` must destroy the
  // place. A place without that function is never displaced.
  class Place : public boost::intrusive::list_base_hook<> {
   public:
    Place(Budget& budget, std::shared_ptr<Party> party, std::function<void()> displace = {})
        : budget_(budget), party_(std::move(party)), displace_(std::move(displace)) {
      if (displace_) budget_.displaceable_[party_.get()].push_back(*this);
      --budget_.free_;
      party_->add_place(budget_.room_);
    }
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      ++budget_.free_;
      party_->remove_place(budget_.room_);
      if (!displace_) return;
      auto& places = budget_.displaceable_.find(party_.get())->second;
      places.erase(places.iterator_to(*this));
      if (places.empty()) budget_.displaceable_.erase(party_.get());
    }

   private:
    friend class Budget;

    Budget& budget_;
    std::shared_ptr<Party> party_;
    std::function<void()> displace_;
  };

  Budget(Room room, std::size_t places)
      : room_(room), reserve_(places / kReserveDivisor), free_(places) {}

  [[nodiscard]] bool has_room_for(const Party& party) const {
    const std::size_t used = party.share_used(room_);
    return free_ > reserve_ ? used < kUsedPerFreePlace * free_ : used * kReserveDivisor < free_;
  }

  // Displaces the newest place of the largest party, if `party` has no room and less than a
  // sixteenth as many. A party in a group has proved nothing, so it displaces nobody.
  [[nodiscard]] bool make_room_for(const Party& party) {
    if (has_room_for(party)) return true;
    if (party.is_in_group()) return false;
    std::size_t most = party.share_used(room_) * kReserveDivisor + 1;
    const Place* victim = nullptr;
    for (const auto& [other, places] : displaceable_) {
      if (other->share_used(room_) <= most) continue;
      most = other->share_used(room_);
      victim = &places.back();
    }
    if (victim == nullptr) return false;
    const std::function<void()> displace = victim->displace_;  // It outlives the place.
    displace();
    return true;
  }

 private:
  static constexpr std::size_t kUsedPerFreePlace = 7;
  static constexpr std::size_t kReserveDivisor = 16;

  Room room_;
  std::size_t reserve_;
  std::size_t free_;
  std::map<const Party*, boost::intrusive::list<Place>> displaceable_;  // The oldest first.
};

}  // namespace tidelock::http
