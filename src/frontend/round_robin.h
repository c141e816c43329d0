// Hierarchical deficit round robin (Shreedhar and Varghese, 1995).
#pragma once

#include <boost/intrusive/list.hpp>

#include <cstdint>

namespace tidelock::frontend {

// A node of a tree in which siblings take turns. A node is linked to its parent only while it has
// work and is not suspended, so finding the next leaf does not depend on the idle nodes. A node
// that gets work joins the back of the line.
class RoundRobin : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  void set_parent(RoundRobin& parent);  // For a node that has no work.
  void set_own_work(bool has_work);     // For a leaf.
  void set_suspended(bool suspended);   // No leaf below a suspended node gets a turn.

  [[nodiscard]] bool has_work() const { return own_work_ || !children_.empty(); }
  // The leaf whose turn it is. Only if has_work().
  [[nodiscard]] RoundRobin& next_leaf() {
    return own_work_ ? *this : children_.front().next_leaf();
  }
  // Charges the leaf and its ancestors. Each that has used up its `turn` goes to the back.
  void charge(std::uint32_t cost, std::uint32_t turn);

 private:
  void relink();

  RoundRobin* parent_ = nullptr;
  boost::intrusive::list<RoundRobin, boost::intrusive::constant_time_size<false>> children_;
  std::uint32_t spent_ = 0;  // Of its present turn.
  bool own_work_ = false;
  bool suspended_ = false;
};

}  // namespace tidelock::frontend
