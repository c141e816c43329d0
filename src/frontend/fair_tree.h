// Hierarchical deficit round robin (Shreedhar and Varghese, 1995).
#pragma once

#include <boost/intrusive/list.hpp>

#include <array>
#include <cstdint>

namespace tidelock::frontend {

// A node takes turns with its siblings, and may be charged `quantum` for each round. Only nodes
// that have work are linked to their parents, so picking a leaf does not depend on the idle ones.
//
// A node may be unlinked after every call, by a rate or by a change of tier. So its parent counts
// the rounds, and a node that returns within a round has only what is left of its quantum.
class FairNode : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  static constexpr std::int32_t kQuantum = 4;

  explicit FairNode(FairNode* parent = nullptr, std::int32_t quantum = kQuantum)
      : parent_(parent), quantum_(quantum) {}
  FairNode(const FairNode&) = delete;
  FairNode& operator=(const FairNode&) = delete;

  void set_quantum(std::int32_t quantum) { quantum_ = quantum; }
  void set_parent(FairNode& parent);  // For a node that is not linked.

  // For a leaf: it has work under `parent`, or it has no more.
  void activate(FairNode& parent);
  void deactivate();
  // For an inner node: while it is suspended, no leaf below it is picked.
  void suspend();
  void resume();

  [[nodiscard]] bool has_work() const { return !children_[0].empty() || !children_[1].empty(); }
  // The leaf whose turn it is. Only if has_work().
  [[nodiscard]] FairNode& pick();
  // Charges a leaf and its ancestors for the work that the leaf did.
  void charge(std::uint32_t cost);

 private:
  using List = boost::intrusive::list<FairNode, boost::intrusive::constant_time_size<false>>;

  void link();
  [[nodiscard]] List& children_in(std::int64_t round) { return children_[round & 1]; }

  FairNode* parent_;
  std::array<List, 2> children_;  // For this round and the next.
  std::int64_t childrens_round_ = 1;
  std::int64_t round_ = 0;  // The parent's round that `credit_` is for.
  std::int32_t quantum_;
  std::int32_t credit_ = 0;  // A debt outlasts an idle time, and a surplus does not.
  bool suspended_ = false;
};

}  // namespace tidelock::frontend
