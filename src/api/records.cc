#include "api/records.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "api/administrator.h"
#include "api/calls.h"
#include "base/overloaded.h"
#include "leases/admission/record_validation.h"
#include "leases/operations/failures.h"
#include "net/entropy.h"

namespace tidelock {

struct detail::RecordWatchState {
  std::shared_ptr<api::Engine> engine;
  client::RecordQuery query;  // Its revision is `through`.
  Millis interval{};
  std::atomic<Token> through = 0;
  bool in_use = false;  // Part of the engine's core.
};

namespace {

using api::Engine;
using Code = Failure::Code;

constexpr Millis kLongest = leases::kWidestLimits.max_wait;

leases::KeyRange range_of(KeyRange keys) { return {std::move(keys.from), std::move(keys.end)}; }

std::vector<Record> records_of(client::RecordList& list) {
  std::vector<Record> records;
  records.reserve(list.records.size());
  for (leases::Record& record : list.records) records.push_back(api::to_public(std::move(record)));
  return records;
}

Failure failure_of(const client::Reply& reply, const Engine& engine) {
  if (const auto* failed = reply.as<leases::GuardFailed>()) {
    return {Code::kConflict,
            fmt::format(
                "nothing was done: a record is not as the write expects (guard {}); read it again",
                failed->guard)};
  }
  if (reply.as<leases::CommitDeferred>() != nullptr) {
    return {Code::kFull,
            "nothing was done: the space is over its rate; an operator can raise that with "
            "`tidelock set-space --rate`"};
  }
  if (const auto* gone = reply.as<leases::HistoryGone>()) {
    return {Code::kHistoryGone,
            fmt::format("that history is gone: the space has revisions {} to {}; list the records "
                        "again, and watch after that list's revision",
                        gone->earliest.value, gone->newest.value)};
  }
  return api::to_failure(reply, engine);
}

// Finishes `meeting` with a failure, or with what `make` makes of the list.
template <class T>
client::ListHandler expect_list(const Engine& engine, std::shared_ptr<detail::Meeting<T>> meeting,
                                auto make) {
  return [&engine, meeting = std::move(meeting), make](client::RecordList list,
                                                       const client::Reply* failure) {
    if (failure != nullptr) return meeting->finish(failure_of(*failure, engine));
    meeting->finish(T(make(list)));
  };
}

template <class T>
Pending<T> list_as(Engine& engine, client::RecordQuery query, unsigned limit, auto make) {
  if (leases::Problem problem = find_problem_in(query)) return api::invalid<T>(engine, *problem);
  return engine.begin<T>(
      [&engine, query = std::move(query), limit, make](const auto& meeting, Instant now) mutable {
        list_records(api::record_port(engine), std::move(query), limit, now,
                     expect_list(engine, meeting, make));
      });
}

// `request` gives Spaces, which begin with the one that is named if it exists.
Pending<SpaceInfo> describe(Engine& engine, const std::string& name, const auto& request) {
  leases::Problem problem = leases::find_problem_in_space(name);
  if (!problem) problem = leases::find_problem_in(request);
  if (problem) return api::invalid<SpaceInfo>(engine, *problem);
  return engine.begin<SpaceInfo>([&engine, name, request](const auto& meeting, Instant now) {
    const auto make = [name](const leases::Spaces& page, auto&) -> Result<SpaceInfo> {
      if (!page.spaces.empty() && page.spaces[0].name == name)
        return api::to_public(page.spaces[0]);
      return Failure{Code::kInvalid, leases::no_such_space(name).message};
    };
    if constexpr (std::convertible_to<decltype(request), leases::RecordRead>) {
      engine.client().read(request, now, api::expect<leases::Spaces>(engine, meeting, make));
    } else {
      engine.client().write(request, now, api::expect<leases::Spaces>(engine, meeting, make));
    }
  });
}

}  // namespace

client::RecordPort api::record_port(Engine& engine, std::shared_ptr<bool> unwanted) {
  return {.write = [&engine](auto... call) { engine.client().write(std::move(call)...); },
          .read = [&engine](auto... call) { engine.client().read(std::move(call)...); },
          .at = [&engine](Instant when, Engine::Job job) { engine.run_at(when, std::move(job)); },
          .is_unwanted =
              [&engine, unwanted = std::move(unwanted)] {
                return engine.is_closing() || (unwanted && *unwanted);
              },
          .retry_for = engine.client().settings().retry_for};
}

Pending<RecordChanges> api::next_changes(Engine& engine, std::string space, KeyRange keys,
                                         RecordWatchOptions options, Millis wait,
                                         std::shared_ptr<bool> unwanted) {
  const client::RecordQuery query{std::move(space), range_of(std::move(keys)), {options.after}};
  if (leases::Problem problem = find_problem_in(query))
    return invalid<RecordChanges>(engine, *problem);
  const auto make = [](client::RecordList& list) {
    return RecordChanges{records_of(list), list.at.value};
  };
  return engine.begin<RecordChanges>([=, &engine, unwanted = std::move(unwanted)](
                                         const auto& meeting, Instant now) {
    await_record_changes(record_port(engine, unwanted), query, std::min(options.interval, kLongest),
                         now + std::clamp(wait, 0ms, kLongest), now,
                         expect_list(engine, meeting, make));
  });
}

Commit api::commit_of(std::variant<Commit::Put, Commit::Erase> change, WriteOptions options) {
  Commit commit{.if_held = std::move(options.if_held)};
  if (const std::optional<Token> revision = options.if_revision) {
    const auto* put = std::get_if<Commit::Put>(&change);
    commit.guards.push_back(
        {put != nullptr ? KeyRange::only(put->key) : std::get<Commit::Erase>(change).keys,
         *revision == 0 ? 0U : 1U, *revision});
  }
  commit.changes.push_back(std::move(change));
  return commit;
}

leases::Commit api::to_wire(Commit commit) {
  leases::Commit wire;
  for (auto& [keys, count, revision] : commit.guards) {
    wire.guards.push_back({range_of(std::move(keys)), count, {revision}});
  }
  const Overloaded translate{
      [](Commit::Put& put) -> leases::Commit::Change {
        return leases::Commit::Put{std::move(put.key), std::move(put.value)};
      },
      [](Commit::Erase& erase) -> leases::Commit::Change {
        return leases::Commit::Delete{range_of(std::move(erase.keys))};
      },
  };
  for (auto& change : commit.changes) wire.changes.push_back(std::visit(translate, change));
  return wire;
}

SpaceInfo api::to_public(const leases::SpaceInfo& space) {
  return {space.name,       space.revision.value, space.floor.value, space.records,
          space.live_bytes, space.kept_bytes,     space.quota.bytes, space.quota.rate};
}

Record api::to_public(leases::Record record) {
  return {std::move(record.key), std::move(record.value), record.revision.value,
          record.created.value, record.version};
}

Pending<SpaceInfo> api::Administrator::change_space(const leases::RecordWrite& change) {
  return describe(*engine_, change.space, change);
}

Result<std::vector<SpaceInfo>> api::Administrator::spaces(const std::string& prefix) {
  std::vector<SpaceInfo> all;
  for (;;) {
    const leases::Request read = leases::RecordRead{
        prefix, leases::RecordRead::Describe{all.empty() ? "" : all.back().name}};
    Result<leases::Spaces> page = plain_call<leases::Spaces>(*engine_, read).wait();
    if (!page) return page.failure();
    for (const leases::SpaceInfo& space : page->spaces) all.push_back(to_public(space));
    if (!page->more) return all;
  }
}

KeyRange KeyRange::prefix(std::string prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return {std::move(prefix), std::move(end)};
}

Pending<std::optional<Record>> Space::get(std::string key) const {
  return list_as<std::optional<Record>>(
      *engine_, {name_, {std::move(key)}}, 0, [](client::RecordList& list) {
        if (list.records.empty()) return std::optional<Record>();
        return std::optional(api::to_public(std::move(list.records.front())));
      });
}

Pending<Records> Space::list(KeyRange keys, ListOptions options) const {
  return list_as<Records>(*engine_, {name_, range_of(std::move(keys)), {options.at}}, options.limit,
                          [](client::RecordList& list) {
                            return Records{records_of(list), list.at.value, list.more};
                          });
}

Pending<Committed> Space::put(std::string key, std::string value, WriteOptions options) const {
  return commit(api::commit_of(Commit::Put{std::move(key), std::move(value)}, std::move(options)));
}

Pending<Committed> Space::erase(std::string key, WriteOptions options) const {
  return commit(api::commit_of(Commit::Erase{KeyRange::only(std::move(key))}, std::move(options)));
}

Pending<Committed> Space::commit(Commit commit) const {
  Engine& engine = *engine_;
  client::CommitRequest request{.space = name_, .condition = api::to_wire(commit.if_held)};
  if (leases::Problem problem = prepare_commit(api::to_wire(std::move(commit)), request)) {
    return api::invalid<Committed>(engine, *problem);
  }
  if (request.encoded.size() + leases::kMaxName > leases::kMaxCommitPart) {
    request.upload = {net::system_entropy()};
  }
  return engine.begin<Committed>(
      [&engine, request = std::move(request)](const auto& meeting, Instant now) mutable {
        client::commit(api::record_port(engine), std::move(request), now,
                       [&engine, meeting](const client::Reply& reply) {
                         const auto* done = reply.as<leases::Committed>();
                         if (done == nullptr) return meeting->finish(failure_of(reply, engine));
                         meeting->finish(Committed{done->revision.value, done->deleted});
                       });
      });
}

Pending<SpaceInfo> Space::info() const {
  return describe(*engine_, name_, leases::RecordRead{name_, leases::RecordRead::Describe{}});
}

Pending<SpaceInfo> Space::compact(Token floor) const {
  return describe(*engine_, name_,
                  leases::RecordWrite{name_, leases::RecordWrite::Compact{{floor}}});
}

// It reads once, so that a bad name, a missing right or a lost history is reported at the start.
Pending<RecordWatch> Space::watch(KeyRange keys, RecordWatchOptions options) const {
  Engine& engine = *engine_;
  const client::RecordQuery query{name_, range_of(std::move(keys)), {options.after}};
  leases::Problem problem = find_problem_in(query);
  if (options.interval < 1ms || options.interval > kLongest) {
    problem = fmt::format("the interval is {} ms; it must be from 1 ms to a year",
                          options.interval.count());
  }
  if (problem) return api::invalid<RecordWatch>(engine, *problem);
  const auto make = [&engine, query, options](client::RecordList& list) {
    auto state = std::make_shared<detail::RecordWatchState>(engine.shared_from_this(), query,
                                                            options.interval);
    state->through = options.after != 0 ? options.after : list.at.value;
    return RecordWatch(std::move(state));
  };
  return engine.begin<RecordWatch>([&engine, query, make](const auto& meeting, Instant now) {
    await_record_changes(api::record_port(engine), query, {}, now, now,
                         expect_list(engine, meeting, make));
  });
}

Pending<RecordChanges> RecordWatch::next(Millis wait) {
  return state_->engine->begin<RecordChanges>(
      [state = state_, wait](const auto& meeting, Instant now) {
        if (std::exchange(state->in_use, true)) {
          return meeting->finish(Failure{Code::kInvalid, "the last next() has yet to end"});
        }
        state->query.revision = {state->through};
        const auto tell = expect_list(*state->engine, meeting, [state](client::RecordList& list) {
          state->through = list.at.value;
          return RecordChanges{records_of(list), list.at.value};
        });
        await_record_changes(api::record_port(*state->engine), state->query, state->interval,
                             now + std::clamp(wait, 0ms, kLongest), now,
                             [state, tell](client::RecordList list, const client::Reply* failure) {
                               state->in_use = false;
                               tell(std::move(list), failure);
                             });
      });
}

Token RecordWatch::revision() const { return state_->through; }

}  // namespace tidelock
