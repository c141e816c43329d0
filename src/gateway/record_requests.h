// From HTTP requests to calls on records. openapi.yaml describes them.
#pragma once

#include <cstdint>
#include <optional>

#include "client/record_calls.h"
#include "http/message.h"

namespace tidelock::gateway {

struct RecordReading {
  enum class Kind : std::uint8_t { kGet, kList, kWatch };

  Kind kind = Kind::kGet;
  client::RecordQuery query;
  std::uint32_t limit = 0;  // Of a list.
};

// "GET" or "POST", or nothing if this is no path for records.
[[nodiscard]] std::optional<std::string_view> method_for_records(std::string_view path);

// These throw Refusal unless the request is valid. The commit has no upload id yet.
[[nodiscard]] client::CommitRequest parse_commit(const http::Request& request);
[[nodiscard]] RecordReading parse_record_read(const http::Exchange& exchange);

}  // namespace tidelock::gateway
