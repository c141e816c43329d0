#pragma once

#include <string>
#include <vector>

#include "bench/check/checker.h"

namespace tidelock::bench {

// When a request was first sent and when it was answered, in milliseconds.
struct During {
  int sent = 0;
  int answered = 0;
};

inline Instant at(int millis) { return Instant(1h + 1ms * millis); }

// What `fill` gives to an archivist.
std::shared_ptr<const Shelves> shelves_of(std::invocable<Archivist&> auto fill) {
  auto shelves = std::make_shared<Shelves>(nameless_file(0));
  Archivist archivist(0, [&](ByteView chunk) { shelves->append(chunk); });
  fill(archivist);
  archivist.flush();
  return shelves;
}

// `start` is for offers.
Archive archive_of(const auto& records, auto... start) {
  Archive archive;
  archive.add(shelves_of([&](Archivist& archivist) {
    for (const auto& record : records) archivist.add(record, start...);
  }));
  return archive;
}

// A history of one name, written by hand. Every lease has a TTL of a second. Each method returns
// its record, to be doctored.
class Notebook {
 public:
  Notebook() { records_.reserve(100); }

  Operation& granted(During when, std::uint64_t token, std::uint16_t limit = leases::kExclusive) {
    Operation& record = add(when, Kind::kAcquire, Outcome::kGranted, token);
    record.limit = limit;
    record.valid_until = at(when.sent + 990);
    return record;
  }
  Operation& queued(During when, std::uint64_t waiter) {
    Operation& record = add(when, Kind::kAcquire, Outcome::kQueued, 0);
    record.waiter = {waiter};
    record.wait = ShortMillis(5000);
    return record;
  }
  Operation& confirmed(During when, std::uint64_t waiter, std::uint64_t token) {
    Operation& record = granted(when, token);
    record.kind = Kind::kConfirm;
    record.waiter = {waiter};
    return record;
  }
  Operation& unanswered(int sent, Kind kind, std::uint64_t token = 0) {
    Operation& record = add({sent}, kind, Outcome::kUnknown, token);
    record.answered = kNever;
    return record;
  }
  Operation& renewed(During when, std::uint64_t token) {
    extend_validity(token, at(when.sent + 990));
    return add(when, Kind::kRenew, Outcome::kRenewed, token);
  }
  Operation& found_gone(During when, std::uint64_t token) {
    extend_validity(token, at(when.answered));
    return add(when, Kind::kRenew, Outcome::kGone, token);
  }
  Operation& released(During when, std::uint64_t token) {
    extend_validity(token, at(when.sent));
    return add(when, Kind::kRelease, Outcome::kReleased, token);
  }
  Operation& saw_free(During when) { return add(when, Kind::kGet, Outcome::kRead, 0); }
  Operation& saw_held(During when, std::uint64_t token, std::uint16_t limit = leases::kExclusive) {
    Operation& record = add(when, Kind::kGet, Outcome::kRead, token);
    record.seen = {.holders = 1, .limit = limit};
    return record;
  }
  Operation& busy(During when, std::uint64_t token, std::uint16_t limit = leases::kExclusive) {
    Operation& record = saw_held(when, token, limit);
    record.kind = Kind::kAcquire;
    record.outcome = Outcome::kBusy;
    return record;
  }

  // Operations on other names complete all through this time.
  void serving(During when) {
    for (int ms = when.sent; ms < when.answered; ++ms) offers_.push_back({at(ms), at(ms), at(ms)});
  }
  // One operation on another name begins every `gap`, and takes `wait`.
  void ordinary_calls(During when, Duration gap, Duration wait) {
    for (Instant began = at(when.sent); began < at(when.answered); began += gap) {
      offers_.push_back({began, began, began + wait});
    }
  }
  // The same for due renewals. Returns the last.
  Offer& due_renewals(During when, Duration gap, Duration wait) {
    const std::size_t before = offers_.size();
    ordinary_calls(when, gap, wait);
    for (Offer& offer : std::span(offers_).subspan(before)) offer.urgent_wait = wait;
    return offers_.back();
  }

  void proxies_down(During when) { proxies_down_ = when; }

  [[nodiscard]] Findings check(Duration uncertainty = {}) const {
    Archive archive;
    archive.add(shelves_of([&](Archivist& archivist) {
      for (const Operation& record : records_) archivist.add(record);
      for (const Offer& offer : offers_) archivist.add(offer, at(0));
    }));
    return check_history(archive, {uncertainty}, [this](Instant time) {
      return at(proxies_down_.sent) <= time && time < at(proxies_down_.answered);
    });
  }
  [[nodiscard]] std::vector<std::string_view> breaches(Duration uncertainty = {}) const {
    const Findings findings = check(uncertainty);
    std::vector<std::string_view> names;
    for (std::size_t i = 0; i < kBreachNames.size(); ++i) {
      names.insert(names.end(), findings.counts[i], kBreachNames[i]);
    }
    return names;
  }

 private:
  Operation& add(During when, Kind kind, Outcome outcome, std::uint64_t token) {
    return records_.emplace_back(
        Operation{.began = at(when.sent),
                  .sent = at(when.sent),
                  .answered = at(when.answered),
                  .token = {token},
                  .client = static_cast<std::uint32_t>(records_.size() + 1),
                  .ttl = ShortMillis(1000),
                  .limit = leases::kExclusive,
                  .kind = kind,
                  .outcome = outcome});
  }
  void extend_validity(std::uint64_t token, Instant until) {
    for (Operation& record : records_) {
      if (record.outcome == Outcome::kGranted && record.token == Token{token}) {
        record.valid_until = until;
      }
    }
  }

  std::vector<Operation> records_;
  std::vector<Offer> offers_;
  During proxies_down_;
};

}  // namespace tidelock::bench
