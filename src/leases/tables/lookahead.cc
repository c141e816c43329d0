#include "leases/tables/lookahead.h"

#include <bit>
#include <boost/pfr/core.hpp>

#include "base/overloaded.h"
#include "base/prefetch.h"
#include "base/short_bytes.h"
#include "leases/relay.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kFewSeats = 16;

void clear_all(auto& lists) {
  boost::pfr::for_each_field(lists, [](auto& list) { list.clear(); });
}

}  // namespace

void Lookahead::note(const nopaxos::Caller& caller, const Request& request) {
  std::visit(Overloaded{
                 [&](const Write& write) {
                   note(write.client);
                   note(write.operation);
                 },
                 [&](const KeepAlive& keep_alive) {
                   note(keep_alive.client);
                   keys_.keep_alives.push_back(
                       {groups_.by_key().prefetch({keep_alive.client, keep_alive.group}, burst_),
                        first_word(keep_alive.leases), first_word(keep_alive.places)});
                   for (const auto& join : keep_alive.joins)
                     note(join.handle.token, keys_.extended);
                 },
                 [&](const Get& get) { note_name(get.name); },
                 [&](const Inspect& inspect) { note_name(inspect.get.name); },
                 [&](const Validate& validate) { note(validate.token, keys_.named); },
                 [&](const auto& other) {
                   if constexpr (requires { other.nonce; }) {
                     clients_.prefetch_origin(caller, other.nonce, burst_);
                     ++enrolled_;
                   }
                 },
             },
             request);
}

// An acquire or a release has a longer chain, which goes the way of the noted requests' chains.
inline void Lookahead::note(ShortWrite& write) {
  using enum ShortWrite::Kind;
  if (write.kind == kNone) return;
  write.client_hash = clients_.by_id().hash(write.client);
  if (write.kind == kAcquire) {
    note_name(write.name);
    write.hash = keys_.names.back();
    ++acquired_;
    return;
  }
  write.hash = claims_.by_token().hash(write.handle.token);
  if (write.kind == kRelease) return keys_.ended.push_back(write.hash);
  if (write.reads_name) keys_.named.push_back(write.hash);
}

void Lookahead::note(const Operation& operation) {
  const auto cases = Overloaded{
      [&](const Renew& renew) { note(renew.lease.token, keys_.named); },
      [&](const Release& release) { note(release.handle.token, keys_.ended); },
      [&](const Confirm& confirm) { note(confirm.place.token, keys_.named); },
      [&](const SetValue& set) { note(set.lease.token, keys_.named); },
      [&](const Adopt& adopt) { note(adopt.handle.token, keys_.named); },
      [&](const Acquire& acquire) {
        note_name(acquire.name);
        ++acquired_;
      },
      [&](const AcquireAll& all) {
        for (const auto& member : all.members) note_name(member.name);
        acquired_ += all.members.size();
      },
      [](const auto&) {},
  };
  const LeaseOperation* wrapped = wrapped_in(operation);
  wrapped != nullptr ? std::visit(cases, *wrapped) : std::visit(cases, operation);
}

void Lookahead::fetch_rest(Token revision, std::span<ShortWrite> writes) {
  for (ShortWrite& write : writes) note(write);
  if (enrolled_ > 0) clients_.prefetch_to_add(std::exchange(enrolled_, 0), burst_);
  if (acquired_ > 0) claims_.prefetch_to_add(acquired_, burst_);
  // Tokens are issued in turn, so we know where the new ones will go.
  for (; acquired_ > 0; --acquired_) claims_.by_token().prefetch(++revision, burst_);
  burst_.issue();
  for (const ShortWrite& write : writes) {
    if (write.kind == ShortWrite::Kind::kNone) continue;
    clients_.by_id().prefetch_by_hash(write.client_hash);
    if (write.kind != ShortWrite::Kind::kAcquire) claims_.by_token().prefetch_by_hash(write.hash);
  }
  fetch_second_links(writes);
  fetch_third_links(writes);
  fetch_fourth_links();
  fetch_seated_claims();
  clear_all(keys_);
  clear_all(rows_);
}

template <class Row>
void Lookahead::fetch_rows(const auto& index, const Hashes& hashes,
                           std::vector<const Row*>& fetched) {
  for (const ShortHash hash : hashes) {
    if (const Row* row = index.guess_by_hash(hash)) burst_.add_row(fetched.emplace_back(row));
  }
}

void Lookahead::fetch_second_links(std::span<ShortWrite> writes) {
  for (Kept& kept : keys_.keep_alives) {
    kept.group = groups_.by_key().guess_by_hash(kept.hash);
    burst_.add_row(kept.group);
  }
  fetch_rows(claims_.by_token(), keys_.ended, rows_.ended);
  fetch_rows(claims_.names().by_text(), keys_.names, rows_.names);
  fetch_rows(claims_.by_token(), keys_.named, rows_.named);
  fetch_rows(clients_.by_id(), keys_.clients, rows_.clients);
  for (const ShortHash hash : keys_.extended)
    burst_.add_line(claims_.by_token().guess_by_hash(hash));
  for (ShortWrite& write : writes) {
    using enum ShortWrite::Kind;
    if (write.kind == kNone) continue;
    write.likely_client = clients_.by_id().guess_present(write.client_hash);
    write.likely_lease =
        write.kind != kAcquire ? claims_.by_token().guess_present(write.hash) : nullptr;
  }
  burst_.issue();
  for (const ShortWrite& write : writes) {
    if (write.kind == ShortWrite::Kind::kNone || write.likely_client == nullptr) continue;
    prefetch_aligned_row(write.likely_client);
    const void* const lease = write.likely_lease;
    prefetch_line(lease != nullptr ? lease : &write);  // No branch.
  }
}

void Lookahead::fetch_third_links(std::span<const ShortWrite> writes) {
  std::erase_if(keys_.keep_alives, [](const Kept& kept) { return kept.group == nullptr; });
  for (const Kept& kept : keys_.keep_alives) {
    const auto& seats = kept.group->seats;
    for (std::size_t at = 0; at < seats.size(); at += kCacheLine / sizeof(Token)) {
      burst_.add_line(&seats[at]);
    }
  }
  for (const Claim* claim : rows_.named) {
    burst_.add_row(claim->name);
    if (!claim->granted()) claim->value.prefetch(burst_);  // A Confirm may copy it.
  }
  for (const Name* name : rows_.names) {
    name->text.prefetch(burst_);
    burst_.add_row(name->holders.front());
  }
  // The pool hands out the block that it was given last. So a reply or a value that is about to be
  // freed is the next one to be written.
  const auto fetch_results = [&](const Client* client) {
    if (client == nullptr || client->results.empty()) return;
    if (client->results.capacity() == 1) return client->results.front().reply.prefetch(burst_);
    if (client->results.size() < 2) return;
    burst_.add_line(&client->results.front());
    burst_.add_line(&client->results.back());
  };
  for (const Claim* claim : rows_.ended) {
    claims_.prefetch_to_remove(*claim, burst_);
    claim->value.prefetch(burst_);
  }
  for (const Client* client : rows_.clients) fetch_results(client);
  for (const ShortWrite& write : writes) {
    if (write.kind != ShortWrite::Kind::kNone) fetch_results(write.likely_client);
  }
  burst_.issue();
}

void Lookahead::fetch_fourth_links() {
  for (const Claim* claim : rows_.ended) claims_.names().prefetch_to_erase(*claim->name, burst_);
  for (const Claim* claim : rows_.named) claim->name->text.prefetch(burst_);
  for (const Name* name : rows_.names) {
    if (!name->holders.empty()) name->holders.front()->value.prefetch(burst_);
  }
  for (const Kept& kept : keys_.keep_alives) note_seats(kept);
  burst_.issue();
}

// The Keeper overlaps the waits for one group's seats, which gains little if they are few.
void Lookahead::note_seats(const Kept& kept) {
  const auto& seats = kept.group->seats;
  if (seats.size() > kFewSeats) return;
  const auto note_all = [&](std::uint64_t mask, Hashes& list) {
    for (mask &= (std::uint64_t{1} << seats.size()) - 1; mask != 0; mask &= mask - 1) {
      note(seats[std::countr_zero(mask)], list);
    }
  };
  note_all(kept.leases, keys_.seated_leases);
  note_all(kept.places, keys_.seated_places);
}

void Lookahead::fetch_seated_claims() {
  for (const ShortHash hash : keys_.seated_leases)
    burst_.add_line(claims_.by_token().guess_by_hash(hash));
  fetch_rows(claims_.by_token(), keys_.seated_places, rows_.places);
  burst_.issue();
  std::erase_if(rows_.places, [](const Claim* claim) { return claim->granted(); });
  for (const Claim* place : rows_.places) prefetch_aligned_row(place->name);
  for (const Claim* place : rows_.places) prefetch_row(place->name->line.get());
  for (const Claim* place : rows_.places) place->name->line->prefetch();
}

}  // namespace tidelock::leases
