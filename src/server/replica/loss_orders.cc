#include "server/replica/loss_orders.h"

#include <algorithm>
#include <utility>

#include "leases/admission/validation.h"
#include "leases/records/record_store.h"
#include "protocol/parsed_batch.h"
#include "server/process/log.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

using nopaxos::Slot;

// So that each order is answered soon, however long the tail is.
constexpr std::uint64_t kSlotsReadPerOrder = 4096;

void for_each_request(const nopaxos::Entry& entry, const auto& use) {
  const auto* stamped = std::get_if<nopaxos::Stamped>(&entry);
  if (stamped == nullptr) return;
  const nopaxos::ParsedBatch batch(stamped->batch);
  for (const nopaxos::Request& request : batch.requests()) use(request);
}

void read_entry(leases::TailReader& reader, const nopaxos::Entry& entry) {
  if (const nopaxos::ClusterConfig* config = config_in(entry)) reader.read(*config);
  for_each_request(entry, [&](const nopaxos::Request& request) { reader.read(request); });
}

// The state has all the committed writes up to here. A leader's may have uncommitted ones too.
Slot applied(const nopaxos::ReplicaStatus& status) {
  return std::max(std::min(status.executed, status.hard_state.sync_point), status.trimmed);
}

}  // namespace

bool is_replaying(const nopaxos::ReplicaStatus& status) {
  return status.rebuilding || (status.executed < status.hard_state.sync_point && !status.halted);
}

LossOrders::LossOrders(nopaxos::ReplicaIndex self, nopaxos::Replica& replica,
                       storage::Repair& repair, const leases::LeaseMachine& machine,
                       const leases::Limits& in_file, std::function<void()> stop_machine)
    : self_(self),
      replica_(replica),
      repair_(repair),
      machine_(machine),
      in_file_(in_file),
      stop_machine_(std::move(stop_machine)) {}

void LossOrders::obey(const AcceptLoss& order, Instant now) {
  const nopaxos::ReplicaStatus before = replica_.status();
  const Slot origin = order.loss.origin;
  if (order.incarnation != before.incarnation) return;
  if (order.holds.value_or(0) == 0) {
    if (std::exchange(refused_, origin) == origin) return;
    return log::warn("accept-loss refused", {{"why", "its release would drop confirmed writes"},
                                             {"advice", "run that of this replica's release"}});
  }
  stop_machine_();
  if (is_under_way(origin)) {
    replica_.accept_loss(order.loss, now);  // It lasts anew.
    if (order.majority_ready) begin_history(order);
    return;
  }
  if (order.majority_ready || build_) return;  // An earlier attempt's build must end first.
  replica_.accept_loss(order.loss, now);
  if (replica_.status().entering != origin) return;
  attempt_ = {.origin = origin, .is_source = order.loss.source == self_};
  longest_ttl_ = longest_known_ttl(now);
  log::warn("an operator accepts the loss of saved writes",
            {{"tokens_above", origin.value}, {"grants_after_ms", order.grants_from.count()}});
}

TailReport LossOrders::obey(const ReadTail& order, Instant now) {
  if (!is_under_way(order.origin)) return {};
  if (!attempt_.tail) read_tail(order.after, now);
  if (const std::optional<Bytes>& tail = attempt_.tail) {
    return {tail->size(), tail->substr(std::min(order.offset, tail->size()), kMaxTailPiece)};
  }
  if (!attempt_.reader) return {.progress = replica_.status().executed};
  return {.progress = attempt_.read,
          .damaged = replica_.log().last_damaged() == attempt_.read.next()};
}

TailReport LossOrders::obey(const GiveHolds& order) {
  if (!is_under_way(order.origin)) return {};
  if (order.offset == attempt_.holds.size()) attempt_.holds += order.piece;
  return {.holds_size = attempt_.holds.size()};
}

// Of two lists with one version, the later has replaced the earlier in a change of view.
MembersReport LossOrders::obey(const ReadMembersBeyondDamage& /*order*/, Instant now) {
  MembersReport report;
  for (const nopaxos::Entry* entry : repair_.beyond_damage(applied(replica_.status()), now)) {
    const nopaxos::ClusterConfig* config = config_in(*entry);
    if (config == nullptr || config->members.version() < report.news.members.version()) continue;
    report.news.members = config->members;
  }
  return report;
}

void LossOrders::advance() {
  if (!build_) return;
  building_time_ += build_->take_cpu_time();
  if (!build_->is_done()) return;
  const Slot origin = attempt_.origin;
  if (!is_under_way(origin) || replica_.begin_history(origin, build_->snapshot())) build_.reset();
}

bool LossOrders::is_under_way(Slot origin) const {
  return origin != Slot{} && attempt_.origin == origin && replica_.status().entering == origin;
}

void LossOrders::begin_history(const AcceptLoss& order) {
  if (attempt_.has_begun) return;
  // A backup may have made it load its state again, since it read its tail.
  const nopaxos::ReplicaStatus status = replica_.status();
  if (is_replaying(status) || storage::checksum(attempt_.holds, 0) != order.holds) return;
  const std::optional holds = wire::decode<leases::Holds>(attempt_.holds);
  if (!holds) return;
  leases::Limits limits = in_file_;
  limits.counts_from = order.loss.origin.value;
  limits.grants_from = order.grants_from;
  // This disk may be from before the last change of the members, or even before the upgrade.
  nopaxos::ClusterConfig config = holds->config;
  if (order.members.group.has_changed()) {
    if (config.version == nopaxos::kVersion1) {
      config = leases::first_config(limits);
      config.version = nopaxos::kVersion2;  // The change proves no later one.
    }
    config.members = order.members;
  }
  attempt_.has_begun = true;
  build_.emplace([&machine = machine_, limits, ended_ttl = order.ended_ttl, config, holds,
                  records_at = attempt_.start] {
    return machine.successor_snapshot(limits, leases::LeaseMachine::Keys::kKept, ended_ttl, config,
                                      &*holds, records_at.value);
  });
}

// Entries are read, and not executed, since one may be the request that crashes the state machine.
// If that has halted the source, its tail begins there, and may have left memory.
void LossOrders::read_tail(Slot after, Instant now) {
  const nopaxos::ReplicaStatus status = replica_.status();
  const bool is_of_later_history = replica_.origin() > after;
  if ((attempt_.is_source || is_of_later_history) && is_replaying(status)) return;
  if (is_of_later_history) {
    stop_machine_();
    leases::Tail tail =
        leases::tail_of_snapshot(machine_.cordons(), machine_.principals(), machine_.config());
    for (const auto& [space, ttl] : machine_.anchor_waits()) {
      tail.records.all.push_back({{space, leases::RecordWrite::GrantAnchor{{}, ttl}}});
    }
    attempt_.tail = wire::encode(tail);
    return;
  }
  if (!attempt_.reader) {
    attempt_.start = attempt_.is_source ? applied(status) : std::max(after, status.trimmed);
    attempt_.read = attempt_.start;
    attempt_.reader.emplace(replica_.committed_config());
  }
  leases::TailReader& reader = *attempt_.reader;
  const Slot last = std::min(status.end, attempt_.read + kSlotsReadPerOrder);
  for (; attempt_.read < last; ++attempt_.read) {
    const nopaxos::Entry* entry = replica_.log().recall(attempt_.read.next());
    if (entry == nullptr) return;
    read_entry(reader, *entry);
  }
  if (attempt_.read < status.end) return;
  // A damaged disk's log ends at its first hole, but later writes were confirmed all the same.
  reader.pass_hole();
  for (const nopaxos::Entry* entry : repair_.beyond_damage(attempt_.start, now)) {
    read_entry(reader, *entry);
  }
  leases::Tail tail = reader.tail();
  if (attempt_.is_source) {
    stop_machine_();
    tail.accounts = machine_.principals();
    tail.records.add(machine_.records().staged_parts(attempt_.start.value));
  }
  attempt_.tail = wire::encode(tail);
}

// A leader may have answered the entries that this replica has only logged.
leases::Millis LossOrders::longest_known_ttl(Instant now) const {
  leases::Millis longest = machine_.longest_ttl();
  const leases::Millis ceiling =
      leases::logged_limits(replica_.config()).value_or(machine_.limits()).highest_max_ttl();
  const nopaxos::ReplicaStatus status = replica_.status();
  const auto note = [&](const nopaxos::Entry& entry, leases::Millis allowed) {
    for_each_request(entry, [&](const nopaxos::Request& request) {
      longest = std::max(longest, machine_.ttl_asked_by(request.body, allowed));
    });
  };
  // A hole may hide a raise of max_ttl, so any TTL beyond it may have been granted.
  for (const nopaxos::Entry* entry : repair_.beyond_damage(applied(status), now)) {
    note(*entry, leases::kWidestLimits.max_ttl);
  }
  for (Slot slot = applied(status).next(); slot <= status.end; ++slot) {
    const nopaxos::LoggedEntry* logged = replica_.logged(slot);
    // It is on disk only, so the state machine is far behind.
    if (logged == nullptr) return std::max(longest, ceiling);
    note(logged->entry, ceiling);
  }
  return longest;
}

}  // namespace tidelock::server
