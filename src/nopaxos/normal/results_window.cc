#include "nopaxos/normal/results_window.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMostSpareBuffers = 1024;
// A slot of reads of a name with many holders needs that much. Growing it anew each time would
// cost the execution thread five copies.
constexpr std::size_t kLargestSpareBuffer = 64 << 10;
constexpr std::size_t kUsualPartFraming = 16;

}  // namespace

void ResultsWindow::keep(Slot slot, PackedOutputs& outputs) {
  if (slots_.size() >= max_slots_) forget_through(slots_.front().slot);
  slots_.push_back({slot, std::exchange(outputs, {})});
  if (spare_.empty()) return;
  outputs = std::move(spare_.back());
  spare_.pop_back();
}

void ResultsWindow::forget_through(Slot answered) {
  for (; !slots_.empty() && slots_.front().slot <= answered; slots_.pop_front()) {
    PackedOutputs& outputs = slots_.front().outputs;
    if (spare_.size() < kMostSpareBuffers && outputs.capacity() <= kLargestSpareBuffer) {
      spare_.push_back(std::move(outputs));
    }
  }
}

void ResultsWindow::send(Slot slot, const View& view, const Session& session) {
  const Node sequencer = sequencer_node(session.sequencer_index);
  Results results{view, session.number, slot};
  const auto kept = std::ranges::lower_bound(slots_, slot, {}, &Kept::slot);
  const bool is_kept = kept != slots_.end() && kept->slot == slot;
  const std::optional batch = is_kept ? kept->outputs.placed_in() : std::nullopt;
  if (!batch) flush(view, session);  // The sequencer takes results out of order for a loss.
  if (!is_kept) return network_.send(sequencer, results);
  results.parts = static_cast<std::uint16_t>(kept->outputs.parts());
  for (; results.part < results.parts; ++results.part) {
    results.outputs = kept->outputs.part(results.part);
    // Another core wrote the next part, which comes in while this one is sealed.
    if (results.part + 1 < results.parts) {
      const ByteView next = kept->outputs.part(results.part + 1);
      prefetch_bytes(next.data(), next.size());
    }
    if (!batch) {
      network_.send(sequencer, results);
      continue;
    }
    const std::size_t size = unsent_.size() + kUsualPartFraming + results.outputs.size();
    if (size > PackedOutputs::kMaxPlacedPart) flush(view, session);
    wire::put(unsent_, PlacedPart{slot, *batch, results.part, results.parts, results.outputs});
  }
}

void ResultsWindow::flush(const View& view, const Session& session) {
  if (unsent_.empty()) return;
  network_.send(sequencer_node(session.sequencer_index),
                PlacedResults{view, session.number, unsent_});
  unsent_.clear();
}

}  // namespace tidelock::nopaxos
