#include "audit/recorder/contender.h"

#include <algorithm>
#include <utility>

#include "audit/recorder/recorder.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

// The spans for which the library said that a lease was safe.
class LocalValidity {
 public:
  LocalValidity(const Held& held, History& history) : held_(held), history_(history) { refresh(); }

  void refresh() {
    const std::int64_t until = nanoseconds(held_.lease.safe_until());
    if (const std::int64_t at = now(); at > until_) {
      end(until_);
      from_ = at;
    }
    until_ = until;
  }

  void end(std::int64_t at) {
    if (from_ >= std::min(at, until_)) return;
    history_.add({{"op", "belief"},
                  {"name", held_.claim.name},
                  {"token", held_.claim.handle.token},
                  {"limit", held_.claim.terms.limit},
                  {"sent", from_},
                  {"ended", std::min(at, until_)}});
  }
  void let_lapse() { end(until_); }

 private:
  const Held& held_;
  History& history_;
  std::int64_t from_ = 0;
  std::int64_t until_ = 0;
};

}  // namespace

void Contender::act() {
  dice_.sleep_up_to(8ms);
  switch (dice_.below(10)) {
    case 0:
      return keep();
    case 1:
      return contend_for_two();
    case 2:
    case 3:
      return witness_.get(name(dice_.below(kNames)));
    default:
      return contend();
  }
}

// The names change every few seconds, which keeps each one's history short enough to search.
std::string Contender::name(unsigned number) {
  return kContested + std::to_string(Clock::now().time_since_epoch() / 5s) + '/' +
         std::to_string(number);
}

LeaseOptions Contender::terms() {
  return {.ttl = dice_.between(100ms, dice_.one_in(8) ? 1500ms : 250ms),
          .limit = dice_.one_in(3) ? 2 + static_cast<unsigned>(dice_.below(2)) : 1,
          .auto_renew = dice_.one_in(4)};
}

void Contender::contend() {
  const unsigned number = dice_.below(kNames);
  LeaseOptions options = terms();
  if (dice_.one_in(3) && number < kNamesWithWaiters) options.wait = dice_.between(5ms, 200ms);
  if (auto held = witness_.acquire(name(number), options)) use(std::move(*held));
}

void Contender::contend_for_two() {
  const unsigned number = dice_.below(kNames - 1);
  const std::vector names{name(number), name(number + 1)};
  for (Held& held : has_version_4_&& dice_.one_in(3) ? witness_.acquire_some(names, 1, terms())
                                                     : witness_.acquire_all(names, terms())) {
    use(std::move(held));
  }
}

void Contender::keep() {
  if (dice_.one_in(3) && !kept_.empty()) {
    std::swap(kept_[dice_.below(kept_.size())], kept_.back());
    witness_.release(kept_.back());
    return kept_.pop_back();
  }
  auto held = witness_.acquire(kKept + witness_.history().unique_word(),
                               {.ttl = kKeptFor, .auto_renew = false});
  if (!held) return;
  held->claim.handle = held->lease.detach();
  kept_.push_back(held->claim);
}

void Contender::use(Held held) {
  const bool abandon = dice_.one_in(25);  // As a holder that dies, or is cut off, believing.
  const Claim claim = start_validity(std::move(held), abandon);
  if (abandon) return;

  if (!dice_.one_in(6)) {
    witness_.release(claim);
  } else if (const auto ticket = witness_.transfer(claim)) {
    if (auto heir = witness_.redeem(*ticket)) use(std::move(*heir));
    if (auto second_heir = witness_.redeem(*ticket)) use(std::move(*second_heir));
  }
  // Whatever those calls said, these show what they did.
  if (dice_.one_in(2)) witness_.get(claim.name);
  if (dice_.one_in(8)) witness_.renew(claim);
  if (dice_.one_in(8)) witness_.validate(claim);
}

Claim Contender::start_validity(Held held, bool abandon) {
  LocalValidity validity(held, witness_.history());
  for (auto steps = dice_.below(5); steps > 0; --steps) {
    dice_.sleep_up_to(dice_.one_in(60) ? 300ms : 2ms);
    const auto choice = dice_.below(40);
    if (choice == 0) {
      witness_.revoke(held.claim);
    } else if (choice < 8) {
      witness_.validate(held.claim);
    } else if (choice < 16) {
      witness_.get(held.claim.name);
    } else {
      witness_.renew(held, choice < 20 ? 100ms : held.claim.terms.ttl);
    }
    validity.refresh();
  }
  abandon ? validity.let_lapse() : validity.end(now());
  held.claim.handle = held.lease.detach();
  return held.claim;
}

}  // namespace tidelock::audit
