#include "frontend/fair_tree.h"

#include <algorithm>

#include "base/check.h"

namespace tidelock::frontend {

void FairNode::set_parent(FairNode& parent) {
  check(!is_linked(), "only an idle node changes its parent");
  parent_ = &parent;
}

void FairNode::activate(FairNode& parent) {
  if (parent_ != nullptr && parent_ != &parent) {
    deactivate();
    round_ += parent.childrens_round_ - parent_->childrens_round_;
  }
  parent_ = &parent;
  link();
}

void FairNode::link() {
  for (FairNode* node = this; node->parent_ != nullptr; node = node->parent_) {
    if (node->is_linked() || node->suspended_) return;
    if (node->round_ < node->parent_->childrens_round_) {
      node->round_ = node->parent_->childrens_round_;
      node->credit_ = std::min(node->credit_, 0) + node->quantum_;
    }
    node->parent_->children_in(node->round_).push_back(*node);
  }
}

void FairNode::deactivate() {
  for (FairNode* node = this; node->is_linked(); node = node->parent_) {
    node->unlink();
    if (node->parent_->has_work()) return;
  }
}

void FairNode::suspend() {
  suspended_ = true;
  deactivate();
}

void FairNode::resume() {
  suspended_ = false;
  if (has_work()) link();
}

FairNode& FairNode::pick() {
  FairNode* node = this;
  while (node->has_work()) {
    if (node->children_in(node->childrens_round_).empty()) ++node->childrens_round_;
    FairNode& first = node->children_in(node->childrens_round_).front();
    if (first.credit_ > 0) {
      node = &first;
      continue;
    }
    first.credit_ += first.quantum_;
    first.unlink();
    node->children_in(++first.round_).push_back(first);
  }
  return *node;
}

void FairNode::charge(std::uint32_t cost) {
  for (FairNode* node = this; node->parent_ != nullptr; node = node->parent_) {
    node->credit_ -= static_cast<std::int32_t>(cost);
  }
}

}  // namespace tidelock::frontend
