#include "sequencer/frontend_links.h"

#include <utility>

#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {
namespace {

// With the usual three votes, an Answers then fits one datagram.
constexpr std::size_t kFullOutputs = wire::kFullMessage - 144;
constexpr std::size_t kSlotOutputHeader = 40;
static_assert(kSlotOutputHeader + kMaxOutputBody <= wire::kMaxMessage - kAnswersHeader);

// Empty Forwards arrive even while nothing is answered. The later receipts make up for any dropped.
constexpr std::size_t kMaxReceipts = 1 << 16;

}  // namespace

void FrontendLinks::add_frontend(FrontendId frontend) {
  if (!std::exchange(links_[frontend.value].known, true)) known_.push_back(frontend);
}

bool FrontendLinks::is_new(FrontendId from, const Forward& forward) const {
  const Link& link = links_[from.value];
  return forward.incarnation != link.incarnation || forward.number > link.received;
}

void FrontendLinks::received(FrontendId from, const Forward& forward, const RequestCounts& queued,
                             std::optional<Via> via, BatchEncoding encoding) {
  add_frontend(from);
  Link& link = links_[from.value];
  // The servers on a detour may be of release 0.4.0.
  const bool compact = encoding == BatchEncoding::kCompact && !via;
  const bool goes_on =
      compact == link.compact && (!compact || forward.incarnation == link.incarnation);
  if (!goes_on && !link.outputs.empty()) send_answers(from);
  link.compact = compact;
  link.via = via;
  if (std::exchange(link.incarnation, forward.incarnation) != forward.incarnation) {
    link.received = {};
    link.finished = {};
  }
  if (forward.number > link.received.next()) {
    send(from, Missing{link.received.next(), forward.number.previous()});
  }
  link.received = forward.number;
  if (forward.tests_link) note_news(from);
  const bool is_probe = forward.requests.urgent.empty() && forward.requests.ordinary.empty();
  for (const Priority priority : kUrgentFirst) {
    if (receipts_[priority].size() == kMaxReceipts) continue;
    const bool awaited = is_probe || !forward.requests[priority].empty();
    receipts_[priority].push_back(
        {queued[priority], from, forward.incarnation, forward.number, awaited});
  }
}

void FrontendLinks::count_by(const Membership& group) {
  flush({});
  group_ = group;
}

void FrontendLinks::deliver(const Certificate& certificate, ByteView outputs) {
  // Votes vouch for earlier slots only in their own view.
  if (certificate.view != certificate_.view) flush({});
  certificate_ = certificate;
  // A SlotOutput is the slot and then the Output's bytes, so nothing is encoded again.
  slot_.clear();
  wire::put(slot_, certificate.slot);
  for (wire::Cursor in(outputs); !in.rest().empty();) {
    const ByteView rest = in.rest();
    Output output;
    wire::get(in, output);
    if (!in.ok() || output.body.size() > kMaxOutputBody) continue;
    const ByteView encoded = rest.substr(0, rest.size() - in.rest().size());
    if (output.call != CallId{}) {
      add_output(frontend_of(output.call), output, encoded);
    } else {
      for (const FrontendId frontend : known_) add_output(frontend, output, encoded);
    }
  }
}

void FrontendLinks::add_output(FrontendId to, const Output& output, ByteView encoded) {
  if (to.value >= kMaxFrontends) return;
  Link& link = links_[to.value];
  const std::optional ticket =
      link.compact ? compact_forwards_.take_ticket(link.incarnation, output) : std::nullopt;
  const auto put = [&] {
    if (link.compact) return link.ticketed.put(link.outputs, {certificate_.slot, ticket, output});
    link.outputs.append(slot_).append(encoded);
  };
  const std::size_t room =
      group_.has_changed() ? wire::kFullMessage - kAnswersHeader : kFullOutputs;
  const std::size_t before = link.outputs.size();
  put();
  if (before > 0 && link.outputs.size() + (link.compact ? kMoreInCompactAnswers : 0) > room) {
    link.outputs.resize(before);
    send_answers(to);
    put();
  }
  note_news(to);
}

void FrontendLinks::note_news(FrontendId frontend) {
  if (!std::exchange(links_[frontend.value].has_news, true)) with_news_.push_back(frontend);
}

void FrontendLinks::flush(const RequestCounts& answered) {
  for (const Priority priority : kUrgentFirst) {
    std::deque<Receipt>& receipts = receipts_[priority];
    for (; !receipts.empty() && receipts.front().queued <= answered[priority];
         receipts.pop_front()) {
      const Receipt& receipt = receipts.front();
      Link& link = links_[receipt.frontend.value];
      if (link.incarnation != receipt.incarnation) continue;
      link.finished[priority] = receipt.number;
      if (receipt.awaited) note_news(receipt.frontend);
    }
  }
  for (const FrontendId frontend : with_news_) {
    send_answers(frontend);
    links_[frontend.value].has_news = false;
  }
  with_news_.clear();
}

void FrontendLinks::send_answers(FrontendId to) {
  Link& link = links_[to.value];
  Answers answers{link.finished, link.outputs.empty() ? Certificate{} : certificate_, link.outputs};
  if (link.compact) {
    const std::optional group = group_.has_changed() ? std::optional(group_) : std::nullopt;
    send(to, CompactAnswers{std::move(answers), link.incarnation, group});
  } else if (group_.has_changed()) {
    send(to, WithGroup<Answers>{std::move(answers), group_});
  } else {
    send(to, std::move(answers));
  }
  link.outputs.clear();
  link.ticketed = {};
}

void FrontendLinks::send(FrontendId to, decltype(Downstream::body) body) {
  send_down(network_, to.node(), links_[to.value].via, {to.thread(), session_, std::move(body)});
}

}  // namespace tidelock::nopaxos
