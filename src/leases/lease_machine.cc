#include "leases/lease_machine.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "leases/reads.h"
#include "leases/rights.h"
#include "leases/snapshot.h"
#include "leases/state.h"
#include "leases/validation.h"
#include "wire/codec.h"

namespace tidelock::leases {

LeaseMachine::LeaseMachine(const Limits& limits) : state_(std::make_unique<State>(limits)) {}

LeaseMachine::~LeaseMachine() = default;

void LeaseMachine::begin_session() { state_->clock.begin_session(); }

void LeaseMachine::execute(Duration clock, std::span<const nopaxos::Request> requests,
                           nopaxos::OutputSink& out) {
  sweep(state_->clock.advance(clock), requests.size());

  batch_.clear();
  for (const auto& request : requests) batch_.push_back(wire::decode<Request>(request.body));
  // In a loop of its own, so that the cache misses of the whole batch overlap.
  for (const auto& request : batch_) {
    if (request) prefetch(*request);
  }
  for (std::size_t i = 0; i < requests.size(); ++i) {
    reply_.clear();
    answer(requests[i].caller, batch_[i]);
    check(reply_.size() <= nopaxos::kMaxOutputBody, "every result fits a datagram");
    out.emit({requests[i].caller.connection, requests[i].call, reply_});
  }

  for (const auto& [connection, place] : state_->lines.wakeups()) {
    out.emit({connection, nopaxos::CallId{}, wire::encode<Notice>(YourTurn{place})});
  }
  state_->lines.wakeups().clear();
}

// The budgets grow with the time since the last batch: small sweeps when batches are frequent and
// someone is waiting for each, larger ones when there are only ticks. Lines get enough to call
// 12,000 waiters in four ticks. The rest only reclaims memory, faster than requests can fill it.
void LeaseMachine::sweep(Duration step, std::size_t requests) {
  const Duration quiet = std::min<Duration>(step, 20ms);
  state_->lines.sweep_places(16 + quiet / 6us);
  state_->lines.sweep_leases(2 * requests + quiet / 200us);
  state_->clients.sweep(requests + quiet / 200us);
}

void LeaseMachine::prefetch(const Request& request) const {
  const auto* write = std::get_if<Write>(&request);
  if (write == nullptr) return;
  state_->clients.prefetch(write->client);
  const auto* renew = std::get_if<Renew>(&write->operation);
  if (renew != nullptr) state_->claims.prefetch(renew->lease.token);
}

// Every request passes through here. Whatever refuses one before run_once() must refuse every copy
// of it, or else say that it proves nothing.
void LeaseMachine::answer(const nopaxos::Caller& caller, const std::optional<Request>& request) {
  const auto reply = [&](const Result& result) { wire::put(reply_, result); };
  State& state = *state_;
  Problem problem = request ? find_problem(*request, state.limits) : "the request is malformed";
  if (problem) return reply(Failed{Failed::Reason::kInvalid, std::move(*problem)});

  // Rights can change between two copies of a write, so its denial is stored like any result.
  const Account* account = state.principals.authenticate(caller.credential);
  const std::optional<Failed> denial = find_denial(account, *request, state.claims);
  if (denial && !std::holds_alternative<Write>(*request)) return reply(*denial);

  std::visit(Overloaded{
                 [&](const Write& write) {
                   const auto apply = [&] {
                     if (denial) return Result(*denial);
                     return state.registrar.apply(caller, account->policy.quota, write.operation);
                   };
                   state.clients.run_once(caller, write, apply, reply_);
                 },
                 [&](const Register& hello) {
                   reply(state.clients.enroll(caller, hello.nonce, account->policy.quota));
                 },
                 [&](const Goodbye& bye) { reply(state.clients.dismiss(caller, bye.client)); },
                 [&](const ListPrincipals& list) { reply(state.principals.list(list)); },
                 [&](const auto& query) { reply(read(query, state.claims, state.clock.now)); },
             },
             *request);
}

void LeaseMachine::begin_snapshot() {
  abandon_snapshot();
  writer_ = std::make_unique<SnapshotWriter>(*state_);
}

bool LeaseMachine::continue_snapshot(Bytes& out) {
  check(writer_ != nullptr, "a snapshot has begun");
  if (!writer_->write(out)) return false;
  writer_.reset();
  return true;
}

void LeaseMachine::abandon_snapshot() { writer_.reset(); }

void LeaseMachine::reset() {
  writer_.reset();
  reader_.reset();
  state_ = std::make_unique<State>(state_->limits);
}

bool LeaseMachine::restore(ByteView piece) {
  if (!reader_) reader_ = std::make_unique<SnapshotReader>(*state_);
  return reader_->read(piece);
}

bool LeaseMachine::finish_restore() {
  const auto reader = std::move(reader_);
  return reader && reader->complete();
}

Census LeaseMachine::census() const {
  return {.lease_time = state_->clock.now.time_since_epoch(),
          .revision = state_->registrar.revision().value,
          .names = state_->claims.names().size(),
          .leases = state_->claims.size() - state_->claims.waiters(),
          .waiters = state_->claims.waiters(),
          .clients = state_->clients.size(),
          .results = state_->clients.results()};
}

std::uint64_t LeaseMachine::fingerprint() const { return fingerprint_of(*state_); }

}  // namespace tidelock::leases
