#include "server/sequencer/quota_reader.h"

#include <tuple>
#include <utility>

#include "wire/codec.h"

namespace tidelock::server {

void QuotaReader::ask_if_due(nopaxos::Sequencer& sequencer, Instant now) {
  if (now < ask_at_ || (!in_round_ && !outdated_)) return;
  if (!std::exchange(in_round_, true)) outdated_ = false;
  ask_at_ = now + kInterval;
  const Bytes body = wire::encode<leases::Request>(leases::ListPrincipals{after_});
  std::ignore = sequencer.submit({{nopaxos::kSequencersConnection, leases::kOperator}, call_, body},
                                 [](ByteView) { return true; });
}

void QuotaReader::start_over() {
  throttle_.doubt();
  outdated_ = true;
  in_round_ = false;
  after_.clear();
  ++call_;
  ask_at_ = {};
}

void QuotaReader::on_answer(const nopaxos::Output& output) {
  const auto result = wire::decode<leases::Result>(output.body);
  const auto* page = result ? std::get_if<leases::Principals>(&*result) : nullptr;
  if (page == nullptr || output.call != call_) return;
  ++call_;
  for (const leases::Principal& principal : page->principals) throttle_.tell(principal);
  if (page->more) {
    after_ = page->principals.back().name;
    ask_at_ = {};
  } else {
    after_.clear();
    throttle_.end_round();
    in_round_ = false;
  }
}

}  // namespace tidelock::server
