// What every fuzzer shares.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/check.h"

namespace tidelock::fuzz {

using Input = FuzzedDataProvider;

// Each fuzzer defines this. A broken check() is a finding, as is a sanitizer's report.
void run(Input& input);

// `bytes` with a few runs overwritten, inserted or cut, or else something else altogether. Starting
// from a genuine sample reaches deep into a format with no corpus to keep.
inline Bytes damaged(Bytes bytes, Input& input) {
  if (input.ConsumeBool()) return input.ConsumeRandomLengthString();
  for (int edits = input.ConsumeIntegralInRange(0, 8); edits > 0; --edits) {
    const auto at = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size());
    const Bytes run = input.ConsumeBytesAsString(input.ConsumeIntegralInRange(0, 15));
    bytes.replace(at, input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>() : run.size(),
                  run);
  }
  return bytes;
}

}  // namespace tidelock::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tidelock::fuzz::Input input(data, size);
  tidelock::fuzz::run(input);
  return 0;
}
