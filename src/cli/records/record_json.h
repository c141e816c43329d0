// Records as the commands print them.
#pragma once

#include <string>

#include "cli/output.h"

namespace tidelock::cli {

// Bytes that are not UTF-8 go under FIELD_base64, so nothing is lost.
void add_bytes(Json& json, const std::string& field, const std::string& bytes);
[[nodiscard]] Json record_json(const Record& record);

}  // namespace tidelock::cli
