#include "nopaxos/normal/results_window.h"

#include <algorithm>

#include "base/check.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxPart = 1320;
constexpr std::size_t kMaxOutputHeader = 20;

}  // namespace

void ResultsWindow::begin(Slot slot) {
  if (slots_.size() >= context_.settings.max_unanswered_slots) slots_.pop_front();
  slots_.push_back({slot, {}});
}

void ResultsWindow::emit(const Output& output) {
  check(output.body.size() <= kMaxOutputBody, "an output fits a datagram");
  std::vector<Bytes>& parts = slots_.back().parts;
  if (parts.empty() || parts.back().size() + kMaxOutputHeader + output.body.size() > kMaxPart) {
    parts.emplace_back().reserve(kMaxPart);
  }
  wire::put(parts.back(), output);
}

void ResultsWindow::send(Slot slot, const View& view, const Session& session) const {
  const Node sequencer = sequencer_node(session.sequencer_index);
  Results results{view, session.number, slot};
  const auto kept = std::ranges::lower_bound(slots_, slot, {}, &Kept::slot);
  if (kept == slots_.end() || kept->slot != slot) return context_.network.send(sequencer, results);
  results.parts = static_cast<std::uint16_t>(std::max<std::size_t>(kept->parts.size(), 1));
  if (kept->parts.empty()) return context_.network.send(sequencer, results);
  for (const Bytes& part : kept->parts) {
    results.outputs = part;
    context_.network.send(sequencer, results);
    ++results.part;
  }
}

}  // namespace tidelock::nopaxos
