#include "leases/lookahead.h"

#include "base/overloaded.h"
#include "leases/prefetch.h"

namespace tidelock::leases {

void Lookahead::note(const Request& request) {
  if (const auto* write = std::get_if<Write>(&request)) {
    clients_.by_id().prefetch(writers_.emplace_back(write->client));
    note(write->operation);
  } else if (const auto* get = std::get_if<Get>(&request)) {
    note_name(get->name);
  }
}

void Lookahead::note(const Operation& operation) {
  std::visit(Overloaded{
                 [&](const Renew& renew) { note_token(renew.lease.token, renewed_); },
                 [&](const Release& release) { note_token(release.handle.token, ended_); },
                 [&](const Confirm& confirm) { note_token(confirm.place.token, ended_); },
                 [&](const Acquire& acquire) {
                   note_name(acquire.name);
                   ++new_tokens_;
                 },
                 [&](const AcquireAll& all) {
                   for (const auto& member : all.members) note_name(member.name);
                   new_tokens_ += all.members.size();
                 },
                 [](const auto&) {},
             },
             operation);
}

void Lookahead::note_name(ByteView name) {
  claims_.names().by_text().prefetch(named_.emplace_back(name));
}

void Lookahead::note_token(Token token, std::vector<Token>& list) {
  claims_.by_token().prefetch(list.emplace_back(token));
}

void Lookahead::fetch(Token revision) {
  for (; new_tokens_ > 0; --new_tokens_) claims_.by_token().prefetch(++revision);
  fetch_rows();
  fetch_neighbours();
  writers_.clear();
  renewed_.clear();
  ended_.clear();
  named_.clear();
  ended_claims_.clear();
  names_.clear();
}

// The longest chains go first.
void Lookahead::fetch_rows() {
  for (const Token token : ended_) {
    if (const Claim* claim = claims_.by_token().guess(token)) {
      prefetch_row(ended_claims_.emplace_back(claim));
    }
  }
  for (const ByteView text : named_) {
    if (const Name* name = claims_.names().by_text().guess(text)) {
      prefetch_row(names_.emplace_back(name));
    }
  }
  for (const Token token : renewed_) prefetch_line(claims_.by_token().guess(token));
  for (const ClientId id : writers_) prefetch_row(clients_.by_id().guess(id));
}

void Lookahead::fetch_neighbours() {
  for (const Claim* claim : ended_claims_) {
    prefetch_row(claim->name);
    prefetch_line(claim->value.data());
  }
  for (const Name* name : names_) {
    prefetch_line(name->text.data());
    if (!name->occupants.empty()) prefetch_row(name->occupants.front());
  }

  for (const Claim* claim : ended_claims_) claims_.names().prefetch_to_erase(*claim->name);
  for (const Name* name : names_) {
    if (!name->occupants.empty()) prefetch_line(name->occupants.front()->value.data());
  }
}

}  // namespace tidelock::leases
