#include "leases/tables/client_table.h"

#include <algorithm>
#include <utility>

#include "leases/containers/snapshot_format.h"
#include "leases/operations/encode_result.h"
#include "leases/operations/failures.h"
#include "leases/operations/relay.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

bool renews_or_releases(const Operation& operation) {
  return std::holds_alternative<Renew>(operation) || std::holds_alternative<Release>(operation);
}

bool renews_or_confirms(const Operation& operation) {
  if (std::holds_alternative<Conditional>(operation)) return renews_or_confirms(unwrap(operation));
  return std::holds_alternative<Renew>(operation) || std::holds_alternative<Confirm>(operation);
}

}  // namespace

std::span<const StoredResult> ClientState::unacknowledged() const {
  if (results.empty() || results.front().number > acknowledged) return results;
  return {std::ranges::upper_bound(results, acknowledged, {}, &StoredResult::number),
          results.end()};
}

// As a ClientState that has only the unacknowledged results.
[[gnu::flatten]] void save(Bytes& out, Position position, const Client& client) {
  wire::Pen pen(out);
  const RecordKind plain = client.guest ? RecordKind::kGuest : RecordKind::kClient;
  wire::put(pen, client.host.empty() ? plain : RecordKind::kClientFrom);
  wire::put(pen, position);
  const auto& [id, caller, nonce, deadline, acknowledged, all_results, reserve] =
      static_cast<const ClientState&>(client);
  const std::span results = client.unacknowledged();
  const auto put_all = [&](const auto&... fields) { (wire::put(pen, fields), ...); };
  if (!client.host.empty()) put_all(client.host.view(), client.guest);
  put_all(id, caller, nonce, deadline, acknowledged, results.size());
  for (const StoredResult& result : results) wire::put(pen, result);
  wire::put(pen, reserve);
}

bool could_be_saved(const Client& client) {
  RequestNumber previous = client.acknowledged;
  for (const auto& [number, reply] : client.results) {
    if (number <= std::exchange(previous, number)) return false;
    if (reply.size() > nopaxos::kMaxOutputBody) return false;
  }
  return client.reserve.is_well_formed();
}

Result ClientTable::enroll(const nopaxos::Caller& caller, Nonce nonce, const Quota& quota,
                           bool is_holder, ByteView host) {
  const PrincipalId owner = principal_of(caller.credential);
  const Millis brief = version_ >= nopaxos::kVersion2 ? std::min(kCrowdedIdle, limits_.client_idle)
                                                      : limits_.client_idle;
  const Client* client = by_origin_.find(origin(caller, nonce));
  if (client == nullptr) {
    // Making room by evicting would let one runaway program cost everyone else their results.
    const std::optional<Failed> no_place = lack_of_place(caller, quota);
    if (no_place && !(is_holder && has_room_for_guest(owner))) return *no_place;
    // A command that gave up in an outage leaves its registration behind, and says no Goodbye.
    const Millis idle = is_crowded(owner, quota) ? brief : limits_.client_idle;
    client = &index(rows_.add(
        {{++last_id_, caller, nonce, now_ + idle}, no_place.has_value(), PackedHost(host)}));
  }
  return Registered{client->id, client->deadline - now_ <= brief ? brief : limits_.client_idle};
}

// The last half of the places, but of many only an eighth. Their clients must refresh more often.
bool ClientTable::is_crowded(PrincipalId owner, const Quota& quota) const {
  const auto is_near = [](std::size_t used, std::size_t limit) {
    return used + std::clamp<std::size_t>(1000, limit / 8, (limit + 1) / 2) >= limit;
  };
  return is_near(size(), limits_.max_clients) || is_near(by_owner_.of(owner), quota.clients);
}

bool ClientTable::has_room_for_guest(PrincipalId owner) const {
  static_assert(kMaxGuests == kSharedGuests + kMaxPrincipals * kOwnGuests);
  const bool is_own = version_ >= nopaxos::kVersion2 && guests_.of(owner) < kOwnGuests;
  return guests_.total() < (is_own ? kMaxGuests : kSharedGuests) &&
         guests_.of(owner) < kHoldersReserve;
}

// A script that is killed says no Goodbye. Every guest was told kCrowdedIdle as it registered.
bool ClientTable::are_guests_crowded(PrincipalId owner) const {
  return version_ >= nopaxos::kVersion3 &&
         (guests_.of(owner) > kHoldersReserve / 2 || guests_.total() > kSharedGuests / 2);
}

Millis ClientTable::idle_limit(ClientId id) const {
  return std::max(limits_.client_idle, id.value <= past_.last_client ? past_.client_idle : 0ms);
}

Result ClientTable::dismiss(const nopaxos::Caller& caller, ClientId id) {
  if (const Client* client = find(caller, id)) remove(*client);
  return Farewell{};
}

ByteView ClientTable::run_once(const nopaxos::Caller& caller, const Quota* quota,
                               const Write& write, absl::FunctionRef<Result()> execute,
                               absl::FunctionRef<void()> settle) {
  const Client* found = find(caller, write.client);
  if (found == nullptr) return refuse(unknown_client());
  if (write.number <= found->acknowledged) return refuse(acknowledged());

  Client& client = rows_.edit(*found);
  if (quota != nullptr) prolong(client, caller);
  acknowledge(client, write.acknowledged);
  const auto too_many = [&] { return refuse(too_many_in_flight(write_window(version_))); };
  const std::uint64_t place = lead(write.number, client.acknowledged);
  if (place > write_window(version_)) return too_many();

  auto* stored = std::ranges::lower_bound(client.results, write.number, {}, &StoredResult::number);
  if (stored != client.results.end() && stored->number == write.number) {
    if (stored->reply.empty()) settle();
    return stored->reply;
  }
  const bool is_far = place > kMaxInFlight;
  if (const std::optional reply = client.reserve.find(write.number, is_far)) return *reply;

  const auto run = [&] {
    const bool needs_place = client.guest && quota != nullptr && is_acquire(write.operation);
    const std::optional no_place = needs_place ? seat(client, *quota) : std::nullopt;
    return no_place ? Result(*no_place) : execute();
  };
  if (!has_room(client, quota, write.number)) {
    // A lease or an offer cannot wait until a whole stream has passed through the reserve.
    if (is_far && (!renews_or_confirms(write.operation) ||
                   client.reserve.is_full_for_far(limits_.result_reserve_bytes))) {
      return too_many();
    }
    // A renewal or a release that succeeds always has room, since a whole window of those results
    // is small. One that fails has done nothing, so it can still be refused.
    const bool is_full = !is_far && client.reserve.is_full(limits_.result_reserve_bytes);
    if (is_full && !renews_or_releases(write.operation)) return too_many();
    const Result result = run();
    if (is_full && std::holds_alternative<Failed>(result)) return too_many();
    encode_result(result, scratch_);
    return client.reserve.add(write.number, is_far, scratch_);
  }
  stored = stored == client.results.end() ? &client.results.emplace_back()
                                          : client.results.emplace(stored);
  stored->number = write.number;
  encode_result(run(), scratch_);
  stored->reply.assign(scratch_);
  results_.add(client.owner());
  return stored->reply;
}

[[gnu::flatten]] Client* ClientTable::begin_write(const nopaxos::Caller& caller, const Quota& quota,
                                                  const Client& found, RequestNumber number,
                                                  RequestNumber acknowledged) {
  if (!belongs_to(found, caller) || number <= found.acknowledged) return nullptr;
  Client& client = rows_.edit(found);
  prolong(client, caller);
  // Most clients have one write in flight, whose result takes the place of the last one's.
  if (client.results.capacity() == 1 && !client.results.empty() && client.reserve.packed.empty()) {
    StoredResult& last = client.results.front();
    if (last.number == acknowledged && acknowledged > client.acknowledged &&
        number == acknowledged.next()) {
      client.acknowledged = acknowledged;
      last.number = number;
      last.reply.clear();
      return &client;
    }
  }
  return add_write(client, quota, number, acknowledged) ? &client : nullptr;
}

[[gnu::noinline]] bool ClientTable::add_write(Client& client, const Quota& quota,
                                              RequestNumber number, RequestNumber acknowledged) {
  acknowledge(client, acknowledged);
  auto& results = client.results;
  auto* const place = results.empty() || results.back().number < number
                          ? results.end()
                          : std::ranges::lower_bound(results, number, {}, &StoredResult::number);
  if (!client.reserve.packed.empty() || (place != results.end() && place->number == number) ||
      lead(number, client.acknowledged) > write_window(version_) ||
      !has_room(client, &quota, number)) {
    return false;
  }
  results_.add(client.owner());
  (place == results.end() ? results.emplace_back() : *results.emplace(place)).number = number;
  return true;
}

[[gnu::flatten]] bool ClientTable::hear_from(const nopaxos::Caller& caller, ClientId id,
                                             RequestNumber acknowledged, const Client* guess) {
  const Client* found = by_id_.find_by_guess(id, guess);
  if (found == nullptr || !belongs_to(*found, caller)) return false;
  Client& client = rows_.edit(*found);
  prolong(client, caller);
  acknowledge(client, acknowledged);
  return true;
}

void ClientTable::prolong(Client& client, const nopaxos::Caller& caller) {
  const Millis usual = idle_limit(client.id);
  const bool is_brief = client.guest && are_guests_crowded(client.owner());
  client.deadline = now_ + (is_brief ? std::min(usual, kCrowdedIdle) : usual);
  client.caller.credential = std::max(client.caller.credential, caller.credential);
}

ByteView ClientTable::refuse(const Result& failure) { return scratch_ = wire::encode(failure); }

void ClientTable::collect_garbage(std::size_t steps,
                                  absl::FunctionRef<bool(nopaxos::Credential)> in_force) {
  constexpr std::size_t kResultsPerStep = 16;
  rows_.collect_garbage(steps, [&](const Client& client) -> std::size_t {
    if (client.deadline <= now_) {
      const std::size_t extra_steps = 1 + client.unacknowledged().size() / kResultsPerStep;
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
  if (!could_be_saved(client) || client.id > last_id_) return false;
  const Client* row = rows_.restore(position, std::move(client));
  if (row != nullptr) count(*row);
  return row != nullptr;
}

ClientTable::Origin ClientTable::origin(const nopaxos::Caller& caller, Nonce nonce) {
  return {caller.connection, principal_of(caller.credential), nonce};
}

const Client* ClientTable::find(const nopaxos::Caller& caller, ClientId id) const {
  const Client* client = by_id_.find(id);
  return client != nullptr && belongs_to(*client, caller) ? client : nullptr;
}

bool ClientTable::belongs_to(const Client& client, const nopaxos::Caller& caller) {
  return origin(client.caller, {}) == origin(caller, {});
}

std::optional<Failed> ClientTable::lack_of_place(const nopaxos::Caller& caller,
                                                 const Quota& quota) const {
  const std::size_t reserve = caller.credential == kOperator ? kOperatorsReserve : 0;
  if (size() - guests_.total() >= limits_.max_clients + reserve) {
    return full("clients", limits_.max_clients);
  }
  const PrincipalId owner = principal_of(caller.credential);
  if (by_owner_.of(owner) - guests_.of(owner) < quota.clients) return std::nullopt;
  return over_quota("clients", quota.clients);
}

std::optional<Failed> ClientTable::seat(Client& guest, const Quota& quota) {
  if (std::optional no_place = lack_of_place(guest.caller, quota)) return no_place;
  guest.guest = false;
  guests_.remove(guest.owner());
  return std::nullopt;
}

// The oldest write in flight always has room, or the client could never acknowledge anything.
bool ClientTable::has_room(const Client& client, const Quota* quota, RequestNumber number) const {
  const bool short_of_room = results() >= limits_.max_results ||
                             (quota != nullptr && results_.of(client.owner()) >= quota->results);
  return !short_of_room || number == client.acknowledged.next();
}

void ClientTable::acknowledge(Client& client, RequestNumber number) {
  if (number <= client.acknowledged) return;
  if (!client.reserve.packed.empty()) client.reserve.acknowledge(client.acknowledged, number);
  auto& results = client.results;
  auto* const first = results.end() - client.unacknowledged().size();
  client.acknowledged = number;
  if (results.empty() || results.back().number <= number) {
    results_.remove(client.owner(), results.end() - first);
    return results.clear();  // That frees its memory too.
  }
  auto* kept = first;
  for (; kept->number <= number; ++kept) kept->reply.assign("");
  results_.remove(client.owner(), kept - first);
  // A stream acknowledges one write with each, and must not move the whole window every time.
  if (kept - results.begin() < results.end() - kept) return;
  results.erase(results.begin(), kept);
  if (results.capacity() > kMaxInFlight + 4 * results.size()) results.shrink_to_fit();
}

const Client& ClientTable::index(const Client& client) {
  by_id_.insert(client);
  by_origin_.insert(client);
  count(client);
  return client;
}

void ClientTable::count(const Client& client) {
  by_owner_.add(client.owner());
  if (client.guest) guests_.add(client.owner());
  results_.add(client.owner(), client.results.size());
}

void ClientTable::remove(const Client& client) {
  results_.remove(client.owner(), client.unacknowledged().size());
  by_owner_.remove(client.owner());
  if (client.guest) guests_.remove(client.owner());
  by_origin_.erase(client);
  by_id_.erase(client);
  rows_.remove(client);
}

}  // namespace tidelock::leases
