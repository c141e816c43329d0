#include "cli/records/record_json.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace tidelock::cli {

void add_bytes(Json& json, const std::string& field, const std::string& bytes) {
  const auto dump = [&](auto bad_utf8) { return Json(bytes).dump(-1, ' ', false, bad_utf8); };
  if (std::ranges::all_of(bytes, [](unsigned char c) { return c < 0x80; }) ||
      dump(Json::error_handler_t::replace) == dump(Json::error_handler_t::ignore)) {
    json[field] = bytes;
  } else {
    json[field + "_base64"] = absl::Base64Escape(bytes);
  }
}

Json record_json(const Record& record) {
  Json json;
  add_bytes(json, "key", record.key);
  json["revision"] = record.revision;
  if (record.deleted()) {
    json["deleted"] = true;
    return json;
  }
  json["created"] = record.created;
  json["version"] = record.version;
  add_bytes(json, "value", record.value);
  return json;
}

}  // namespace tidelock::cli
