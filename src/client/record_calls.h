// The client's side of records. docs/internals/protocol.md has the rules.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/reply.h"
#include "leases/admission/validation.h"

namespace tidelock::client {

// How a call of several requests reaches a Client. The call lives as long as a handler that it has
// given to one of these.
struct RecordPort {
  std::function<void(leases::Operation, Instant now, ReplyHandler)> write;
  std::function<void(leases::Request, Instant now, ReplyHandler)> read;
  std::function<void(Instant when, std::function<void(Instant now)>)> at;
  std::function<bool()> is_unwanted;  // From then on the call waits no longer.
  Duration retry_for{};
  // For a write that is no step of the call, if `write` would give it the call's idempotency key.
  std::function<void(leases::Operation, Instant now, ReplyHandler)> write_aside{};
};

// Whether it is a commit's part or a page's slice, other than the first. No limit on calls counts
// it.
[[nodiscard]] bool continues_a_call(const leases::Request& request);
[[nodiscard]] bool continues_a_call(const leases::Operation& write);

struct CommitRequest {
  Bytes space;
  Bytes encoded;  // A leases::Commit.
  std::optional<leases::Condition> condition;
  leases::UploadId upload;  // Random.
};

// Fills `request.encoded`, unless something is wrong.
[[nodiscard]] leases::Problem prepare_commit(const leases::Commit& commit, CommitRequest& request);
// When to repeat a write that began then, after a CommitDeferred. Nothing if the call should end.
[[nodiscard]] std::optional<Instant> when_to_repeat(const RecordPort& port, Instant began,
                                                    const Reply& deferred);
// The reply is that of its last write, or says that the commit was not executed.
void commit(RecordPort port, CommitRequest request, Instant now, ReplyHandler on_reply);

struct RecordList {
  std::vector<leases::Record> records;
  leases::RecordRevision at;
  bool more = false;
};
// `failure` is null, or else the list is empty.
using ListHandler = std::function<void(RecordList, const Reply* failure)>;

struct RecordQuery {
  Bytes space;
  leases::KeyRange keys;
  leases::RecordRevision
      revision;  // A list is at this, and changes are after it. Zero: the newest.
  // A list that has this many bytes ends with its page, and has `more`.
  std::size_t enough_bytes = SIZE_MAX;
  leases::RecordRevision through{};  // Changes end with this. Zero: the newest.
};

[[nodiscard]] leases::RecordRead::Keys keys_around(
    const leases::KeyRange& range);  // The narrowest.

[[nodiscard]] leases::Problem find_problem_in(const RecordQuery& query);
// All the records, or the first `limit` unless that is zero, as of one revision.
void list_records(RecordPort port, RecordQuery query, std::uint32_t limit, Instant now,
                  ListHandler on_list);
// The first page of changes that has any. Until `until`, it asks once in each `interval`.
void await_record_changes(RecordPort port, RecordQuery query, Duration interval, Instant until,
                          Instant now, ListHandler on_list);

}  // namespace tidelock::client
