#include "gateway/record_requests.h"

#include "api/records.h"
#include "gateway/fields.h"

namespace tidelock::gateway {
namespace {

constexpr std::string_view kPutRecord = "/v1/put-record";
constexpr std::string_view kDeleteRecord = "/v1/delete-record";
constexpr std::string_view kCommitRecords = "/v1/commit-records";
constexpr std::string_view kGetRecord = "/v1/get-record";
constexpr std::string_view kListRecords = "/v1/list-records";
constexpr std::string_view kWatchRecords = "/v1/watch-records";

// A list is turned into JSON in one go, on a thread that also serves renewals.
constexpr std::uint64_t kMostListed = 1000;
constexpr std::size_t kEnoughListedBytes = 256 << 10;

Bytes key_in(Fields& in) {
  std::optional key = in.optional_bytes("key");
  if (!key) invalid("key is missing");
  return std::move(*key);
}

std::optional<KeyRange> optional_keys_in(Fields& in) {
  in.refuse_null("end");
  in.refuse_null("end_base64");
  const std::optional key = in.optional_bytes("key");
  const std::optional prefix = in.optional_bytes("prefix");
  const std::optional from = in.optional_bytes("from");
  const std::optional end = in.optional_bytes("end");
  if (int{key.has_value()} + int{prefix.has_value()} + int{from || end} > 1) {
    invalid("give only one of key, prefix, and from with end");
  }
  if (key) return KeyRange::only(*key);
  if (prefix) return KeyRange::prefix(*prefix);
  if (from) return KeyRange{*from, end.value_or("")};
  if (end) invalid("end needs from, which may be empty");
  return std::nullopt;
}

// A write never takes a missing field for all the keys.
KeyRange keys_in(Fields& in) {
  std::optional keys = optional_keys_in(in);
  if (!keys) invalid("give key, prefix, or from with end");
  return std::move(*keys);
}

Commit::Put put_in(Fields& in) { return {key_in(in), in.value()}; }

Commit commit_in(Fields& in) {
  Commit commit;
  in.each("guards", [&](Fields& guard) {
    const Token revision = parse_decimal("revision", guard.text("revision"));
    const auto count = guard.number("count", revision == 0 ? 0 : 1, leases::kMaxCommitRecords);
    commit.guards.push_back({keys_in(guard), static_cast<unsigned>(count), revision});
  });
  in.each("puts", [&](Fields& put) { commit.changes.emplace_back(put_in(put)); });
  in.each("deletes",
          [&](Fields& keys) { commit.changes.emplace_back(Commit::Erase{keys_in(keys)}); });
  return commit;
}

Commit single_write_in(Fields& in, bool puts) {
  in.refuse_null("if_revision");
  WriteOptions options;
  if (const auto revision = in.ordinal<leases::Token>("if_revision")) {
    options.if_revision = revision->value;
  }
  if (puts) return api::commit_of(put_in(in), options);
  return api::commit_of(Commit::Erase{KeyRange::only(key_in(in))}, options);
}

// Form encoders write a space as `+`, and others leave a plus as it is. Keys may have either.
void refuse_ambiguous_keys(const http::Request& request) {
  for (const char* name : {"key", "prefix", "from", "end", "after"}) {
    if (!request.with_bare_plus.contains(name)) continue;
    invalid("a + in {} could mean two keys; write a space as %20, and a plus as %2B", name);
  }
}

void read_list_options(Fields& in, RecordReading& list) {
  list.query.revision = in.ordinal<leases::Token>("at").value_or(leases::Token{});
  list.query.enough_bytes = kEnoughListedBytes;
  const std::optional limit = in.optional_text("limit");
  const std::uint64_t asked = limit ? parse_decimal("limit", *limit) : kMostListed;
  if (asked == 0) invalid("limit must be at least 1");
  list.limit = std::min(asked, kMostListed);
  const std::optional after = in.optional_bytes("after");
  if (!after) return;
  if (!list.query.keys.end || !list.query.keys.contains(*after)) {
    invalid("after must be a key in the prefix or the range");
  }
  list.query.keys.from = *after + '\0';
}

}  // namespace

std::optional<std::string_view> method_for_records(std::string_view path) {
  if (path == kPutRecord || path == kDeleteRecord || path == kCommitRecords) return "POST";
  if (path == kGetRecord || path == kListRecords || path == kWatchRecords) return "GET";
  return std::nullopt;
}

client::CommitRequest parse_commit(const http::Request& request) {
  const bool is_single = request.path != kCommitRecords;
  Fields in = fields_of_post(request, is_single ? 0 : 2 * leases::kMaxCommitRecords);
  client::CommitRequest parsed{.space = in.text("space"), .condition = in.condition()};
  Commit commit = is_single ? single_write_in(in, request.path == kPutRecord) : commit_in(in);
  in.require_no_more();
  if (const auto problem = prepare_commit(api::to_wire(std::move(commit)), parsed)) {
    invalid("{}", *problem);
  }
  return parsed;
}

RecordReading parse_record_read(const http::Exchange& exchange) {
  using enum RecordReading::Kind;
  const http::Request& request = exchange.request();
  refuse_ambiguous_keys(request);
  Fields in = fields_of_get(request);
  RecordReading read{request.path == kGetRecord     ? kGet
                     : request.path == kListRecords ? kList
                                                    : kWatch};
  KeyRange keys = read.kind == kGet ? KeyRange::only(key_in(in))
                                    : optional_keys_in(in).value_or(KeyRange::all());
  read.query = {in.text("space"), {std::move(keys.from), std::move(keys.end)}};
  if (read.kind == kList) read_list_options(in, read);
  if (read.kind == kWatch) {
    read.query.revision = in.ordinal<leases::Token>("after").value_or(leases::Token{});
    if (const std::optional last = exchange.header("Last-Event-ID")) {
      read.query.revision = {parse_decimal("Last-Event-ID", *last)};
    }
  }
  in.require_no_more();
  if (const auto problem = find_problem_in(read.query)) invalid("{}", *problem);
  return read;
}

}  // namespace tidelock::gateway
