#pragma once

#include <cstddef>
#include <cstdint>

#include "frontend/call.h"
#include "protocol/batch_writer.h"

namespace tidelock::frontend {

// Gathers the calls for one Forward, or for one CompactForward.
class ForwardPacker {
 public:
  using Body = decltype(nopaxos::Upstream::body);

  void set_encoding(nopaxos::BatchEncoding encoding) {
    encoding_ = encoding;
  }  // While it is empty.
  // Returns false, and changes nothing, if the call must go in the next. The first always fits.
  [[nodiscard]] bool add(const Call& call);
  // The message with these fields and its calls, which lasts until the next add(). It is then
  // empty.
  [[nodiscard]] Body take(nopaxos::Incarnation incarnation, nopaxos::ForwardNumber number,
                          bool tests_link);

 private:
  [[nodiscard]] std::size_t count() const { return added_.ordinary + added_.urgent; }
  void begin(nopaxos::KeyEpoch key);

  nopaxos::BatchEncoding encoding_ = nopaxos::BatchEncoding::kPlain;
  nopaxos::KeyEpoch key_ = nopaxos::kNoKey;
  ByPriority<std::uint64_t> taken_;  // Ever, so the next calls have these tickets.
  ByPriority<std::uint64_t> added_;  // Since then.
  ByPriority<Bytes> plain_;
  nopaxos::BatchWriter compact_;
  std::uint64_t urgent_ = 0;  // As in a CompactForward.
};

}  // namespace tidelock::frontend
