#include "leases/tables/lookahead.h"

#include <bit>

#include "base/overloaded.h"
#include "base/prefetch.h"
#include "base/short_bytes.h"
#include "leases/operations/relay.h"

namespace tidelock::leases {

void Lookahead::note(const nopaxos::Caller& caller, const Request& request) {
  std::visit(Overloaded{
                 [&](const Write& write) {
                   note(write.client);
                   note(write.operation);
                 },
                 [&](const Get& get) { note_name(get.name); },
                 [&](const Inspect& inspect) { note_name(inspect.get.name); },
                 [&](const Validate& validate) { note(validate.token, Need::kName); },
                 [&](const auto& other) {
                   if constexpr (requires { other.nonce; }) {
                     clients_.prefetch_origin(caller, other.nonce, burst_);
                     ++enrolled_;
                   }
                 },
             },
             request);
}

inline void Lookahead::note(ShortWrite& write) {
  using enum ShortWrite::Kind;
  if (write.kind == kNone) return;
  write.client_hash = clients_.by_id().hash(write.client);
  write.likely_lease = nullptr;
  if (write.kind == kKeepAlive) return note_keep_alive(write);
  if (write.kind == kAcquire) {
    write.hash = note_name(write.name, /*is_acquired=*/true);
    return;
  }
  const LaneNumber lane = tables_.usual_lane_of(write.handle.token);
  if (reaches(lane, write.handle.token)) claims_.note(lane, write);
}

void Lookahead::note_keep_alive(ShortWrite& write) {
  const KeepAlive& request = *write.keep_alive;
  keep_alives_.push_back(
      {&write, groups_.by_key().prefetch({request.client, request.group}, burst_)});
  for (const auto& join : request.joins) note(join.handle.token, Need::kDeadline);
}

void Lookahead::note(const Operation& operation) {
  const auto cases = Overloaded{
      [&](const Renew& renew) { note(renew.lease.token, Need::kName); },
      [&](const Release& release) { note(release.handle.token, Need::kEnd); },
      [&](const Confirm& confirm) { note(confirm.waiter.token, Need::kName); },
      [&](const SetValue& set) { note(set.lease.token, Need::kName); },
      [&](const Adopt& adopt) { note(adopt.handle.token, Need::kName); },
      [&](const Acquire& acquire) { note_name(acquire.name, /*is_acquired=*/true); },
      [&](const AcquireAll& all) {
        for (const auto& member : all.members) note_name(member.name, /*is_acquired=*/true);
      },
      [](const auto&) {},
  };
  const LeaseOperation* wrapped = wrapped_in(operation);
  wrapped != nullptr ? std::visit(cases, *wrapped) : std::visit(cases, operation);
}

inline void Lookahead::note(Token token, Need need) {
  const LaneNumber lane = tables_.usual_lane_of(token);
  if (reaches(lane, token)) claims_.note(lane, token, need);
}

// The router will look for a side lane's token at home first.
inline bool Lookahead::reaches(LaneNumber lane, Token token) {
  if (lane == kHomeLane) return true;
  if (tables_.home().may_have(token)) tables_.home().by_token().prefetch(token, burst_);
  return reach_ == Reach::kAllLanes;
}

// Tokens are issued in turn, so we know where the new ones will go.
ShortHash Lookahead::note_name(ByteView name, bool is_acquired) {
  const ShortHash hash = tables_.home().names().by_text().hash(name);
  claims_.note_name(kHomeLane, hash);
  if (!tables_.is_spread()) {
    if (is_acquired) claims_.note_new_claim(kHomeLane, ++revision_);
  } else if (reach_ == Reach::kAllLanes) {
    const LaneNumber side = ClaimTables::side_of(name);
    claims_.note_name(side, hash);
    if (is_acquired)
      claims_.note_new_claim(side, revision_ = ClaimTables::next_token(side, revision_));
  }
  return hash;
}

void Lookahead::fetch_rest(std::span<ShortWrite> writes) {
  for (ShortWrite& write : writes) note(write);
  if (enrolled_ > 0) clients_.prefetch_to_add(std::exchange(enrolled_, 0), burst_);
  claims_.fetch_first_links();
  for (const ShortWrite& write : writes) {
    if (write.kind != ShortWrite::Kind::kNone) clients_.by_id().prefetch_by_hash(write.client_hash);
  }
  fetch_second_links(writes);
  fetch_third_links(writes);
  claims_.fetch_last_links();
  client_keys_.clear();
  client_rows_.clear();
  if (keep_alives_.empty()) return;
  for (const Kept& kept : keep_alives_) note_seats(*kept.write);
  claims_.fetch_all();
  keep_alives_.clear();
}

void Lookahead::fetch_second_links(std::span<ShortWrite> writes) {
  for (const auto& [write, hash] : keep_alives_)
    burst_.add_row(write->likely_group = groups_.by_key().guess_by_hash(hash));
  for (const ShortHash hash : client_keys_) {
    if (const Client* client = clients_.by_id().guess_by_hash(hash))
      burst_.add_row(client_rows_.emplace_back(client));
  }
  for (ShortWrite& write : writes) {
    if (write.kind != ShortWrite::Kind::kNone)
      write.likely_client = clients_.by_id().guess_by_hash(write.client_hash);
  }
  claims_.fetch_second_links();
  for (const ShortWrite& write : writes) {
    if (write.kind != ShortWrite::Kind::kNone && write.likely_client != nullptr)
      prefetch_aligned_row(write.likely_client);
  }
}

void Lookahead::fetch_third_links(std::span<const ShortWrite> writes) {
  std::erase_if(keep_alives_, [](const Kept& kept) { return kept.write->likely_group == nullptr; });
  for (const Kept& kept : keep_alives_) {
    const auto& seats = kept.write->likely_group->seats;
    for (std::size_t at = 0; at < seats.size(); at += kCacheLine / sizeof(Token)) {
      burst_.add_line(&seats[at]);
    }
  }
  // The pool hands out the block that it was given last. So a reply that is about to be freed is
  // the next one to be written.
  const auto fetch_results = [&](const Client* client) {
    if (client == nullptr || client->results.empty()) return;
    if (client->results.capacity() == 1) return client->results.front().reply.prefetch(burst_);
    if (client->results.size() < 2) return;
    burst_.add_line(&client->results.front());
    burst_.add_line(&client->results.back());
  };
  for (const Client* client : client_rows_) fetch_results(client);
  for (const ShortWrite& write : writes) {
    if (write.kind < ShortWrite::Kind::kKeepAlive) fetch_results(write.likely_client);
  }
  claims_.fetch_third_links();
}

void Lookahead::note_seats(const ShortWrite& write) {
  const auto& seats = write.likely_group->seats;
  if (seats.size() > kFewSeats) return;
  const auto note_all = [&](std::uint64_t mask, Need need) {
    for (mask &= (std::uint64_t{1} << seats.size()) - 1; mask != 0; mask &= mask - 1) {
      note(seats[std::countr_zero(mask)], need);
    }
  };
  note_all(first_word(write.keep_alive->leases), Need::kDeadline);
  note_all(first_word(write.keep_alive->waiters), Need::kWaitQueue);
}

}  // namespace tidelock::leases
