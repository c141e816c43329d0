#pragma once

#include <array>
#include <deque>
#include <vector>

#include "nopaxos/network.h"
#include "protocol/frontend_messages.h"
#include "sequencer/compact_forwards.h"
#include "sequencer/courier.h"
#include "sequencer/detour.h"
#include "sequencer/request_queue.h"

namespace tidelock::nopaxos {

// The stamping sequencer's end of its links to the frontends. It sends each frontend its answers,
// and tells it which Forwards are missing or finished. So a frontend sends a call again only when
// the call is known to be lost, and never merely because the group is slow.
class FrontendLinks final : public Courier {
 public:
  FrontendLinks(SessionNumber session, Network& network) : session_(session), network_(network) {}

  // Compact messages wait for cluster version 4, as any new message does.
  void note_version(ClusterVersion committed) { may_be_compact_ |= committed >= kVersion4; }
  [[nodiscard]] bool may_be_compact() const { return may_be_compact_; }
  [[nodiscard]] std::optional<Forward> expand(FrontendId from, const CompactForward& compact) {
    return compact_forwards_.expand(from, compact);
  }

  // False for a copy, and for a Forward that has already been reported as missing.
  [[nodiscard]] bool is_new(FrontendId from, const Forward& forward) const;
  // The new Forward's requests are the last of the `queued` requests of this session.
  void received(FrontendId from, const Forward& forward, const RequestCounts& queued,
                std::optional<Via> via = {}, BatchEncoding encoding = BatchEncoding::kPlain);
  void count_by(const Membership& group) override;
  void deliver(const Certificate& certificate, ByteView outputs) override;
  // Sends what has been delivered. That includes all outputs of the first `answered` requests.
  void flush(const RequestCounts& answered);

  void send(FrontendId to, decltype(Downstream::body) body);
  // Notices go to all frontends that might know the connection, which needs no table of clients.
  void add_frontend(FrontendId frontend);

 private:
  struct Link {
    bool known = false;
    bool has_news = false;
    std::optional<Via> via;  // The way that the last Forward came.
    bool compact = false;    // It was a CompactForward, so the answers are compact too.
    Incarnation incarnation;
    ForwardNumber received;
    ByPriority<ForwardNumber> finished;
    Bytes outputs;  // They wait for flush(): SlotOutputs, or what `ticketed` has written.
    TicketedOutputs ticketed;
  };
  struct Receipt {
    std::uint64_t queued = 0;
    FrontendId frontend;
    Incarnation incarnation;
    ForwardNumber number;
    bool awaited = false;  // Otherwise its end is not worth a datagram of its own.
  };

  void add_output(FrontendId to, const Output& output, ByteView encoded);
  void note_news(FrontendId frontend);
  void send_answers(FrontendId to);

  SessionNumber session_;
  Network& network_;
  std::array<Link, kMaxFrontends> links_;
  bool may_be_compact_ = false;
  CompactForwards compact_forwards_;
  std::vector<FrontendId> known_;
  std::vector<FrontendId> with_news_;
  ByPriority<std::deque<Receipt>> receipts_;  // Of the Forwards that are not finished.
  Certificate certificate_;                   // Covers every output that waits.
  Membership group_;                          // Of that certificate's view.
  Bytes slot_;                                // Of that certificate, encoded.
};

}  // namespace tidelock::nopaxos
