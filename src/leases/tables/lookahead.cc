#include "leases/tables/lookahead.h"

#include "base/overloaded.h"
#include "leases/containers/prefetch.h"

namespace tidelock::leases {

void Lookahead::note(const Request& request) {
  if (const auto* write = std::get_if<Write>(&request)) {
    clients_.by_id().prefetch(writers_.emplace_back(write->client));
    note(write->operation);
  } else if (const auto* get = std::get_if<Get>(&request)) {
    note_name(get->name, read_);
  }
}

void Lookahead::note(const Operation& operation) {
  // During a snapshot, the first change to a claim saves all of it.
  std::vector<Token>& renewed = claims_.in_snapshot() ? examined_ : extended_;
  std::visit(Overloaded{
                 [&](const Renew& renew) { note_token(renew.lease.token, renewed); },
                 [&](const Release& release) { note_token(release.handle.token, examined_); },
                 [&](const Confirm& confirm) { note_token(confirm.place.token, examined_); },
                 [&](const Acquire& acquire) { note_name(acquire.name, acquired_); },
                 [&](const AcquireAll& all) {
                   for (const auto& member : all.members) note_name(member.name, acquired_);
                 },
                 [](const auto&) {},
             },
             operation);
}

void Lookahead::note_name(ByteView name, std::vector<ByteView>& list) {
  claims_.names().by_text().prefetch(list.emplace_back(name));
}

void Lookahead::note_token(Token token, std::vector<Token>& list) {
  claims_.by_token().prefetch(list.emplace_back(token));
}

void Lookahead::fetch(Token revision) {
  for (std::size_t i = 0; i < acquired_.size(); ++i) claims_.by_token().prefetch(++revision);
  fetch_rows();
  fetch_neighbours();
  writers_.clear();
  extended_.clear();
  examined_.clear();
  read_.clear();
  acquired_.clear();
  names_missing_.clear();
  buckets_.clear();
  clients_found_.clear();
  claims_found_.clear();
  names_found_.clear();
}

// The longest chains go first.
void Lookahead::fetch_rows() {
  for (const Token token : examined_) {
    if (const Claim* claim = claims_.by_token().guess(token)) {
      prefetch_row(claims_found_.emplace_back(claim));
    }
  }
  for (const ByteView text : acquired_) {
    if (const Name* name = claims_.names().by_text().guess(text)) {
      prefetch_row(names_found_.emplace_back(name));
    } else {
      names_missing_.push_back(text);
    }
  }
  for (const ByteView text : read_) {
    if (const Name* name = claims_.names().by_text().guess(text)) {
      prefetch_row(names_found_.emplace_back(name));
    }
  }
  for (const Token token : extended_) prefetch_line(claims_.by_token().guess(token));
  for (const ClientId id : writers_) {
    if (const Client* client = clients_.by_id().guess(id)) {
      prefetch_row(clients_found_.emplace_back(client));
    }
  }
}

void Lookahead::fetch_neighbours() {
  for (const ByteView text : names_missing_) {
    prefetch_line(buckets_.emplace_back(&claims_.names().order().bucket_for(text)));
  }
  for (const Claim* claim : claims_found_) {
    prefetch_row(claim->name);
    prefetch_line(claim->value.data());
  }
  for (const Name* name : names_found_) {
    prefetch_line(name->text.data());
    if (!name->occupants.empty()) prefetch_row(name->occupants.front());
  }
  for (const Client* client : clients_found_) {
    if (client->results.empty()) continue;
    prefetch_row(&client->results.front());
    prefetch_row(&client->results.back());
  }

  for (const auto* bucket : buckets_) prefetch_line(bucket->places.data() + bucket->places.size());
  for (const Claim* claim : claims_found_) {
    claims_.names().by_text().prefetch(claim->name->text);
    prefetch_line(claim->name->bucket);
  }
  for (const Name* name : names_found_) {
    if (!name->occupants.empty()) prefetch_line(name->occupants.front()->value.data());
  }
}

}  // namespace tidelock::leases
