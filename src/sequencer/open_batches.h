#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

#include "base/spare_buffers.h"
#include "protocol/batch_writer.h"
#include "protocol/messages.h"

namespace tidelock::nopaxos {

// What a sequencer keeps of each batch until it is answered: how much work it is, and who asked.
class OpenBatches {
 public:
  explicit OpenBatches(Slot opened_at) : closed_(opened_at) {}

  void open(const BatchWriter& writer, BatchHash hash);  // The next slot has been stamped.
  std::size_t close_next();                              // Returns its plain bytes.

  [[nodiscard]] Slot closed() const { return closed_; }
  [[nodiscard]] std::size_t plain_bytes() const { return plain_bytes_; }  // Of all that are open.

  // The outputs of `part`, as concatenated Outputs that last until the next call. Nothing if it is
  // malformed, or not of an open batch.
  [[nodiscard]] std::optional<ByteView> name_outputs(const PlacedPart& part);

 private:
  struct Open {
    BatchHash hash;
    std::size_t plain_bytes = 0;
    std::vector<Asker> askers;
  };

  Slot closed_;
  std::deque<Open> open_;
  SpareBuffers<std::vector<Asker>> spares_;
  std::size_t plain_bytes_ = 0;
  Bytes named_;  // Room for what name_outputs() gives.
};

}  // namespace tidelock::nopaxos
