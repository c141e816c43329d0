#include "frontend/round_robin.h"

#include "base/check.h"

namespace tidelock::frontend {

void RoundRobin::set_parent(RoundRobin& parent) {
  check(parent_ == &parent || !has_work(), "only an idle node changes its parent");
  parent_ = &parent;
}

void RoundRobin::set_own_work(bool has_work) {
  own_work_ = has_work;
  relink();
}

void RoundRobin::set_suspended(bool suspended) {
  suspended_ = suspended;
  relink();
}

void RoundRobin::relink() {
  if (parent_ == nullptr || is_linked() == (has_work() && !suspended_)) return;
  is_linked() ? unlink() : parent_->children_.push_back(*this);
  spent_ = 0;
  parent_->relink();
}

void RoundRobin::charge(std::uint32_t cost, std::uint32_t turn) {
  for (RoundRobin* node = this; node->parent_ != nullptr; node = node->parent_) {
    node->spent_ += cost;
    if (node->spent_ < turn) continue;
    node->spent_ %= turn;
    node->unlink();
    node->parent_->children_.push_back(*node);
  }
}

}  // namespace tidelock::frontend
