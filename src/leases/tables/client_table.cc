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

Result ClientTable::enroll(const nopaxos::Caller& caller, Nonce nonce, const Quota& quota) {
  const Client* client = by_origin_.find(origin(caller, nonce));
  if (client == nullptr) {
    // Making room by evicting would let one runaway program cost everyone else their results.
    if (size() >= limits_.max_clients) return full("clients", limits_.max_clients);
    if (by_owner_.of(principal_of(caller.credential)) >= quota.clients) {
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

ByteView ClientTable::run_once(const nopaxos::Caller& caller, const Write& write,
                               absl::FunctionRef<Result()> execute) {
  const Client* found = find(caller, write.client);
  if (found == nullptr) return refuse(unknown_client());
  if (write.number <= found->acknowledged) return refuse(acknowledged());

  Client& client = rows_.edit(*found);
  client.deadline = now_ + limits_.client_idle;
  acknowledge(client, write.acknowledged);

  auto* stored = std::ranges::lower_bound(client.results, write.number, {}, &StoredResult::number);
  if (stored == client.results.end() || stored->number != write.number) {
    if (!has_room(client, write.number)) return refuse(too_many_in_flight());
    stored = stored == client.results.end() ? &client.results.emplace_back()
                                            : client.results.emplace(stored);
    stored->number = write.number;
    encode_result(execute(), stored->reply);
    ++results_;
  }
  return stored->reply;
}

ByteView ClientTable::refuse(const Result& failure) { return refusal_ = wire::encode(failure); }

void ClientTable::patrol(std::size_t steps) {
  rows_.patrol(steps, [&](const Client& client) {
    if (client.deadline <= now_) remove(client);
  });
}

bool ClientTable::restore(Position position, Client client) {
  RequestNumber previous = client.acknowledged;
  for (const auto& [number, reply] : client.results) {
    if (number <= std::exchange(previous, number)) return false;
    if (reply.size() > nopaxos::kMaxOutputBody) return false;
  }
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

// The oldest write in flight always has room, or the client could never acknowledge anything.
bool ClientTable::has_room(const Client& client, RequestNumber number) const {
  return lead(number, client.acknowledged) <= (results_ < limits_.max_results ? kMaxInFlight : 1);
}

void ClientTable::acknowledge(Client& client, RequestNumber number) {
  if (number <= client.acknowledged) return;
  client.acknowledged = number;
  results_ -= client.results.size();
  auto* kept = std::ranges::upper_bound(client.results, number, {}, &StoredResult::number);
  if (kept == client.results.end()) return client.results.clear();  // That frees its memory too.
  client.results.erase(client.results.begin(), kept);
  results_ += client.results.size();
}

const Client& ClientTable::index(const Client& client) {
  by_id_.insert(client);
  by_origin_.insert(client);
  by_owner_.add(principal_of(client.caller.credential));
  results_ += client.results.size();
  return client;
}

void ClientTable::remove(const Client& client) {
  results_ -= client.results.size();
  by_owner_.remove(principal_of(client.caller.credential));
  by_origin_.erase(client);
  by_id_.erase(client);
  rows_.remove(client);
}

}  // namespace tidelock::leases
