#include "leases/tables/client_table.h"

#include <algorithm>
#include <utility>

#include "leases/containers/snapshot_format.h"
#include "leases/encode_result.h"
#include "leases/failures.h"
#include "wire/codec.h"

namespace tidelock::leases {

void save(Bytes& out, Position position, const Client& client) {
  wire::put(out, RecordKind::kClient);
  wire::put(out, position);
  wire::put(out, client);
}

Result ClientTable::enroll(const nopaxos::Caller& caller, Nonce nonce, const Quota& quota,
                           std::size_t reserve) {
  const Client* client = by_origin_.find(origin(caller, nonce));
  if (client == nullptr) {
    // Making room by evicting would let one runaway program cost everyone else their results.
    if (is_full_for(caller, reserve)) return full("clients", limits_.max_clients);
    if (by_owner_.of(principal_of(caller.credential)) >= quota.clients + reserve) {
      return over_quota("clients", quota.clients);
    }
    client = &index(rows_.add({++last_id_, caller, nonce, now_ + limits_.client_idle}));
  }
  return Registered{client->id, limits_.client_idle};
}

Result ClientTable::dismiss(const nopaxos::Caller& caller, ClientId id) {
  if (const Client* client = find(caller, id)) remove(*client);
  return Farewell{};
}

ByteView ClientTable::run_once(const nopaxos::Caller& caller, const Quota* quota,
                               const Write& write, absl::FunctionRef<Result()> execute) {
  const Client* found = find(caller, write.client);
  if (found == nullptr) return refuse(unknown_client());
  if (write.number <= found->acknowledged) return refuse(acknowledged());

  Client& client = rows_.edit(*found);
  if (quota != nullptr) {
    client.deadline = now_ + limits_.client_idle;
    client.caller.credential = std::max(client.caller.credential, caller.credential);
  }
  acknowledge(client, write.acknowledged);
  if (lead(write.number, client.acknowledged) > kMaxInFlight) return refuse(too_many_in_flight());

  auto* stored = std::ranges::lower_bound(client.results, write.number, {}, &StoredResult::number);
  if (stored != client.results.end() && stored->number == write.number) return stored->reply;
  if (const std::optional reply = client.reserve.find(write.number)) return *reply;

  if (!has_room(client, quota, write.number)) {
    if (client.reserve.packed.size() >= limits_.result_reserve_bytes) {
      return refuse(too_many_in_flight());
    }
    encode_result(execute(), scratch_);
    return client.reserve.add(write.number, scratch_);
  }
  stored = stored == client.results.end() ? &client.results.emplace_back()
                                          : client.results.emplace(stored);
  stored->number = write.number;
  encode_result(execute(), stored->reply);
  results_.add(client.owner());
  return stored->reply;
}

ByteView ClientTable::refuse(const Result& failure) { return scratch_ = wire::encode(failure); }

void ClientTable::patrol(std::size_t steps, absl::FunctionRef<bool(nopaxos::Credential)> in_force) {
  constexpr std::size_t kResultsPerStep = 16;
  rows_.patrol(steps, [&](const Client& client) -> std::size_t {
    if (client.deadline <= now_) {
      const std::size_t extra_steps = 1 + client.results.size() / kResultsPerStep;
      remove(client);
      return extra_steps;
    }
    if (client.deadline > now_ + kRetiredKeyIdle && !in_force(client.caller.credential)) {
      rows_.edit(client).deadline = now_ + kRetiredKeyIdle;
    }
    return 0;
  });
}

bool ClientTable::restore(Position position, Client client) {
  RequestNumber previous = client.acknowledged;
  for (const auto& [number, reply] : client.results) {
    if (number <= std::exchange(previous, number)) return false;
    if (reply.size() > nopaxos::kMaxOutputBody) return false;
  }
  if (!client.reserve.is_well_formed()) return false;
  if (client.id > last_id_ || by_id_.find(client.id) != nullptr) return false;
  if (by_origin_.find(origin_of(client)) != nullptr) return false;
  const Client* row = rows_.restore(position, std::move(client));
  if (row != nullptr) index(*row);
  return row != nullptr;
}

ClientTable::Origin ClientTable::origin(const nopaxos::Caller& caller, Nonce nonce) {
  return {caller.connection, principal_of(caller.credential), nonce};
}

const Client* ClientTable::find(const nopaxos::Caller& caller, ClientId id) const {
  const Client* client = by_id_.find(id);
  const bool theirs = client != nullptr && origin(client->caller, {}) == origin(caller, {});
  return theirs ? client : nullptr;
}

// Holders who are beyond the limit take nothing from the operators' reserve.
bool ClientTable::is_full_for(const nopaxos::Caller& caller, std::size_t reserve) const {
  if (caller.credential != kOperator) return size() >= limits_.max_clients + reserve;
  return size() >= limits_.max_clients + kOperatorsReserve &&
         by_owner_.of(principal_of(kOperator)) >= kOperatorsReserve;
}

// The oldest write in flight always has room, or the client could never acknowledge anything.
bool ClientTable::has_room(const Client& client, const Quota* quota, RequestNumber number) const {
  const bool short_of_room = results() >= limits_.max_results ||
                             (quota != nullptr && results_.of(client.owner()) >= quota->results);
  return !short_of_room || number == client.acknowledged.next();
}

void ClientTable::acknowledge(Client& client, RequestNumber number) {
  if (number <= client.acknowledged) return;
  client.reserve.acknowledge(client.acknowledged, number);
  client.acknowledged = number;
  auto* kept = std::ranges::upper_bound(client.results, number, {}, &StoredResult::number);
  results_.remove(client.owner(), kept - client.results.begin());
  if (kept == client.results.end()) return client.results.clear();  // That frees its memory too.
  client.results.erase(client.results.begin(), kept);
}

const Client& ClientTable::index(const Client& client) {
  by_id_.insert(client);
  by_origin_.insert(client);
  by_owner_.add(client.owner());
  results_.add(client.owner(), client.results.size());
  return client;
}

void ClientTable::remove(const Client& client) {
  results_.remove(client.owner(), client.results.size());
  by_owner_.remove(client.owner());
  by_origin_.erase(client);
  by_id_.erase(client);
  rows_.remove(client);
}

}  // namespace tidelock::leases
