// The functions for records.
#include "api/records.h"

#include "capi/client.h"

using namespace tidelock;

namespace tidelock::capi {
namespace {

std::string bytes_at(const char* bytes, std::size_t size) { return {bytes, bytes + size}; }

// An unknown kind gives the empty key, which is invalid.
KeyRange range_from(const tidelock_keys& keys) {
  std::string key = bytes_at(keys.key, keys.key_size);
  switch (keys.kind) {
    case TIDELOCK_KEYS_ONE:
      return KeyRange::only(std::move(key));
    case TIDELOCK_KEYS_PREFIX:
      return KeyRange::prefix(std::move(key));
    case TIDELOCK_KEYS_RANGE:
      return {std::move(key), bytes_at(keys.end, keys.end_size)};
  }
  return {};
}

WriteOptions options_from(const std::uint64_t* if_revision, const tidelock_condition* if_held) {
  return {if_revision != nullptr ? std::optional(*if_revision) : std::nullopt, from_c(if_held)};
}

Token revision_from(std::uint64_t revision) { return revision == TIDELOCK_NEWEST ? 0 : revision; }

}  // namespace
}  // namespace tidelock::capi

tidelock_call* tidelock_put_record(tidelock_client* client, const char* space, const char* key,
                                   size_t key_size, const char* value, size_t value_size,
                                   const uint64_t* if_revision, const tidelock_condition* if_held) {
  return capi::follow(client->engine,
                      client->client.space(space).put(capi::bytes_at(key, key_size),
                                                      capi::bytes_at(value, value_size),
                                                      capi::options_from(if_revision, if_held)));
}

tidelock_call* tidelock_delete_record(tidelock_client* client, const char* space, const char* key,
                                      size_t key_size, const uint64_t* if_revision,
                                      const tidelock_condition* if_held) {
  return capi::follow(client->engine,
                      client->client.space(space).erase(capi::bytes_at(key, key_size),
                                                        capi::options_from(if_revision, if_held)));
}

tidelock_call* tidelock_commit_records(tidelock_client* client, const char* space,
                                       const tidelock_commit* commit) {
  Commit all{.if_held = capi::from_c(&commit->if_held)};
  for (const tidelock_guard& guard : std::span(commit->guards, commit->guards_size)) {
    all.guards.push_back({capi::range_from(guard.keys), guard.count, guard.revision});
  }
  for (const tidelock_put& put : std::span(commit->puts, commit->puts_size)) {
    all.changes.emplace_back(Commit::Put{capi::bytes_at(put.key, put.key_size),
                                         capi::bytes_at(put.value, put.value_size)});
  }
  for (const tidelock_keys& keys : std::span(commit->deletes, commit->deletes_size)) {
    all.changes.emplace_back(Commit::Erase{capi::range_from(keys)});
  }
  return capi::follow(client->engine, client->client.space(space).commit(std::move(all)));
}

tidelock_call* tidelock_get_record(tidelock_client* client, const char* space, const char* key,
                                   size_t key_size) {
  return tidelock_list_records(client, space, {TIDELOCK_KEYS_ONE, key, key_size}, 0, 0);
}

tidelock_call* tidelock_list_records(tidelock_client* client, const char* space, tidelock_keys keys,
                                     uint32_t limit, uint64_t at) {
  return capi::follow(
      client->engine,
      client->client.space(space).list(capi::range_from(keys), {limit, capi::revision_from(at)}));
}

tidelock_call* tidelock_watch_records(tidelock_client* client, const char* space,
                                      tidelock_keys keys, uint64_t after, int64_t wait_ms,
                                      int64_t interval_ms) {
  RecordWatchOptions options{.after = capi::revision_from(after)};
  if (interval_ms > 0) options.interval = Millis(interval_ms);
  const tidelock_call::Pointer call = tidelock_call::make(client->engine);
  const auto unwanted = std::make_shared<bool>(false);
  call->when_abandoned([unwanted](Instant) { *unwanted = true; });
  return capi::follow(call, api::next_changes(*client->engine, space, capi::range_from(keys),
                                              options, Millis(wait_ms), unwanted));
}
