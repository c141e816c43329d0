#pragma once

#include <string>
#include <string_view>

namespace tidelock {

using Bytes = std::string;          // Owned binary data.
using ByteView = std::string_view;  // Borrowed binary data.

}  // namespace tidelock
