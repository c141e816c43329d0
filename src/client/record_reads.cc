#include <algorithm>
#include <memory>
#include <utility>

#include "base/overloaded.h"
#include "client/record_calls.h"
#include "leases/admission/record_validation.h"
#include "wire/codec.h"

namespace tidelock::client {
namespace {

using leases::RecordRead;
using leases::RecordSlice;

constexpr std::size_t kMostSlicesOut = 80;  // Of one call. The largest record has fewer.

// Reads pages, one after another.
class Pager : public std::enable_shared_from_this<Pager> {
 public:
  Pager(RecordPort port, RecordQuery query, ListHandler on_list)
      : port_(std::move(port)), query_(std::move(query)), on_list_(std::move(on_list)) {}
  virtual ~Pager() = default;

 protected:
  struct Page {
    std::vector<leases::Record> records;
    leases::RecordRevision at;
    bool more = false;
    Bytes skip_to;
  };

  virtual void on_page(Page page, Instant now) = 0;
  virtual void on_failure(const Reply& reply) { on_list_({}, &reply); }

  void read_page(decltype(RecordRead::query) query, Instant now) {
    asked_ = {query_.space, std::move(query)};
    port_.read(asked_, now, std::bind_front(&Pager::on_first_slice, shared_from_this()));
  }

  RecordPort port_;
  RecordQuery query_;
  ListHandler on_list_;

 private:
  void on_first_slice(const Reply& reply) {
    const auto* slice = reply.as<RecordSlice>();
    if (slice == nullptr) return on_failure(reply);
    first_ = *slice;
    const std::size_t others = (std::max(first_.size, 1U) - 1) / leases::kSliceBytes;
    others_.assign(others, {});
    next_ = 0;
    if (others == 0) return end_page(reply.ended);
    read_slices(reply.ended);
  }

  void read_slices(Instant now) {
    for (; !failure_ && next_ < others_.size() && unanswered_ < kMostSlicesOut; ++unanswered_) {
      const std::size_t index = next_++;
      RecordRead read = asked_;
      std::visit(Overloaded{[](RecordRead::Describe&) {}, [](RecordRead::ListAnchors&) {},
                            [&](auto& query) {
                              query.at = first_.at;
                              query.offset = (index + 1) * leases::kSliceBytes;
                            }},
                 read.query);
      port_.read(std::move(read), now,
                 std::bind_front(&Pager::on_slice, shared_from_this(), index));
    }
  }

  void on_slice(std::size_t index, const Reply& reply) {
    if (const auto* slice = reply.as<RecordSlice>()) {
      others_[index] = slice->bytes;
    } else if (!failure_) {
      failure_ = reply;
    }
    --unanswered_;
    read_slices(reply.ended);
    if (unanswered_ > 0) return;
    if (!failure_) return end_page(reply.ended);
    failure_->ended = reply.ended;
    on_failure(*std::exchange(failure_, {}));
  }

  void end_page(Instant now) {
    Bytes bytes = std::move(first_.bytes);
    for (std::size_t i = 0; i < others_.size() && bytes.size() == (i + 1) * leases::kSliceBytes;
         ++i) {
      bytes += others_[i];
    }
    Page page{{}, first_.at, first_.more || bytes.size() < first_.size, std::move(first_.skip_to)};
    wire::decode_each<ByteView>(ByteView(bytes).substr(0, first_.size), [&](ByteView record) {
      wire::Cursor in(record);
      wire::get(in, page.records.emplace_back());
    });
    on_page(std::move(page), now);
  }

  RecordRead asked_;
  RecordSlice first_;
  std::vector<Bytes> others_;
  std::size_t next_ = 0;  // Of the others, to be asked for.
  std::size_t unanswered_ = 0;
  std::optional<Reply> failure_;
};

class Lister : public Pager {
 public:
  using Pager::Pager;

  void begin(std::uint32_t limit, Instant now) {
    limit_ = limit;
    give_up_at_ = now + port_.retry_for;
    begin_again(now);
  }

 private:
  void begin_again(Instant now) {
    keys_ = keys_around(query_.keys);
    list_ = {.at = query_.revision};
    bytes_ = 0;
    read_on(now);
  }

  // One record beyond the limit shows whether there are more.
  void read_on(Instant now) {
    const auto wanted = static_cast<std::uint32_t>(limit_ - list_.records.size() + 1);
    read_page(RecordRead::List{keys_, list_.at, limit_ == 0 ? 0 : wanted, 0}, now);
  }

  void on_page(Page page, Instant now) override {
    list_.at = page.at;
    if (!page.records.empty()) page.skip_to = page.records.back().key + '\0';
    for (leases::Record& record : page.records) {
      if (!query_.keys.contains(record.key)) break;
      list_.more = limit_ != 0 && list_.records.size() == limit_;
      if (list_.more) break;
      bytes_ += record.key.size() + record.value.size();
      list_.records.push_back(std::move(record));
    }
    if (!page.skip_to.empty()) keys_.from = std::move(page.skip_to);
    if (page.more && !list_.more && query_.keys.contains(keys_.from)) {
      if (bytes_ < query_.enough_bytes) return read_on(now);
      list_.more = true;
    }
    on_list_(std::move(list_), nullptr);
  }

  void on_failure(const Reply& reply) override {
    const bool may_begin_again = reply.as<leases::HistoryGone>() != nullptr &&
                                 query_.revision == leases::RecordRevision{} &&
                                 reply.ended < give_up_at_;
    may_begin_again ? begin_again(reply.ended) : Pager::on_failure(reply);
  }

  std::uint32_t limit_ = 0;
  Instant give_up_at_;
  RecordRead::Keys keys_;
  RecordList list_;
  std::size_t bytes_ = 0;  // Of its keys and values.
};

class Follower : public Pager {
 public:
  using Pager::Pager;

  void begin(Duration interval, Instant until, Instant now) {
    interval_ = interval;
    until_ = until;
    read_on(now);
  }

 private:
  void read_on(Instant now) {
    read_page(RecordRead::Changes{keys_around(query_.keys), query_.revision, query_.through}, now);
  }

  void on_page(Page page, Instant now) override {
    std::erase_if(page.records, [&](auto& change) { return !query_.keys.contains(change.key); });
    query_.revision = page.at;
    if (!page.records.empty() || now >= until_ || port_.is_unwanted()) {
      return on_list_({std::move(page.records), page.at, page.more}, nullptr);
    }
    if (page.more) return read_on(now);
    port_.at(std::min(now + interval_, until_), [this, self = shared_from_this()](Instant at) {
      port_.is_unwanted() ? on_list_({.at = query_.revision}, nullptr) : read_on(at);
    });
  }

  Duration interval_{};
  Instant until_;
};

}  // namespace

bool continues_a_call(const leases::Request& request) {
  if (const auto* write = std::get_if<leases::Write>(&request)) {
    return continues_a_call(write->operation);
  }
  const auto* read = std::get_if<RecordRead>(&request);
  if (read == nullptr) return false;
  const auto* list = std::get_if<RecordRead::List>(&read->query);
  const auto* changes = std::get_if<RecordRead::Changes>(&read->query);
  return (list != nullptr && list->offset > 0) || (changes != nullptr && changes->offset > 0);
}

RecordRead::Keys keys_around(const leases::KeyRange& range) {
  if (!range.end) return {range.from};
  const auto [from, end] = std::ranges::mismatch(range.from, *range.end);
  const bool is_prefix = from != range.from.end() && range.end->end() - end == 1 &&
                         static_cast<std::uint8_t>(*end) == static_cast<std::uint8_t>(*from) + 1;
  return {range.from, static_cast<std::uint16_t>(from - range.from.begin() + (is_prefix ? 1 : 0))};
}

leases::Problem find_problem_in(const RecordQuery& query) {
  const leases::Problem problem = leases::find_problem_in_space(query.space);
  return problem ? problem : leases::find_problem_in(query.keys);
}

void list_records(RecordPort port, RecordQuery query, std::uint32_t limit, Instant now,
                  ListHandler on_list) {
  std::make_shared<Lister>(std::move(port), std::move(query), std::move(on_list))
      ->begin(limit, now);
}

void await_record_changes(RecordPort port, RecordQuery query, Duration interval, Instant until,
                          Instant now, ListHandler on_list) {
  std::make_shared<Follower>(std::move(port), std::move(query), std::move(on_list))
      ->begin(interval, until, now);
}

}  // namespace tidelock::client
