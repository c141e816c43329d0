#include "sequencer/open_batches.h"

#include "wire/codec.h"
#include "wire/nib.h"

namespace tidelock::nopaxos {

void OpenBatches::open(const BatchWriter& writer, BatchHash hash) {
  open_.push_back({hash, writer.plain_bytes(), spares_.copy_of(writer.askers())});
  plain_bytes_ += writer.plain_bytes();
}

std::size_t OpenBatches::close_next() {
  const std::size_t bytes = open_.front().plain_bytes;
  spares_.take_back(std::move(open_.front().askers));
  open_.pop_front();
  ++closed_;
  plain_bytes_ -= bytes;
  return bytes;
}

[[gnu::flatten]] std::optional<ByteView> OpenBatches::name_outputs(const PlacedPart& part) {
  if (part.slot <= closed_ || lead(part.slot, closed_) > open_.size()) return std::nullopt;
  const Open& batch = open_[lead(part.slot, closed_) - 1];
  if (part.batch != batch.hash) return std::nullopt;
  std::size_t size = 0;
  for (wire::Cursor in(part.outputs); !in.rest().empty();) {
    const std::uint64_t place = in.varint();
    if (place > batch.askers.size()) return std::nullopt;
    Output output;
    if (place == 0) {
      wire::get(in, output);
    } else {
      output = {batch.askers[place - 1].connection, batch.askers[place - 1].call};
      wire::get(in, output.body);
    }
    if (!in.ok()) return std::nullopt;
    const std::size_t needed = size + kMaxOutputFraming + output.body.size();
    if (needed > named_.size()) named_.resize(2 * needed);
    size = wire::put_in_place(&named_[size], output) - named_.data();
  }
  return ByteView(named_).substr(0, size);
}

}  // namespace tidelock::nopaxos
