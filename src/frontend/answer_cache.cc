#include "frontend/answer_cache.h"

#include <algorithm>
#include <bit>

#include "base/prefetch.h"

namespace tidelock::frontend {
namespace {

constexpr std::size_t kBytesPerAnswer = 128;
constexpr std::size_t kLeastAnswerBytes = 16 << 10;
constexpr std::size_t kChainsPerAnswer = 4;

}  // namespace

AnswerCache::AnswerCache(std::size_t count, const KeyedHash& hash)
    : hash_(hash),
      count_(std::bit_ceil(count)),
      capacity_(std::max(count_ * kBytesPerAnswer, kLeastAnswerBytes)),
      chains_(count_ * kChainsPerAnswer) {}

void AnswerCache::add(const Call& call, const Reply& reply, Instant now) {
  // The answers of one slot share their proof.
  const Entry* last = entries_.empty() ? nullptr : &entries_[place_of(added_)];
  const bool shares = last != nullptr && last->certificate == reply.certificate &&
                      last->proof_size == reply.proof.size();
  const std::uint64_t proof_at = shares ? last->proof_at : store(reply.proof);
  const std::size_t place = place_of(++added_);
  if (place == entries_.size()) entries_.emplace_back();
  // Field by field: a copy of a whole new entry would wait until every earlier store had ended.
  Entry& entry = entries_[place];
  entry.key = call.key;
  entry.replied_at = now;
  entry.proof_at = proof_at;
  entry.answer_at = store(reply.answer);
  entry.certificate = reply.certificate;
  entry.earlier = std::exchange(chains_[chain_of(call.key)], added_);
  entry.cost = call.cost;
  entry.proof_size = static_cast<std::uint16_t>(reply.proof.size());
  entry.answer_size = static_cast<std::uint16_t>(reply.answer.size());
  constexpr std::size_t kAhead = 8;
  for (const std::size_t line : {0, 1}) {
    prefetch_line(entries_.data(), place_of(added_ + kAhead) * sizeof(Entry) + line * kCacheLine);
    prefetch_line(bytes_.data(), (bytes_end_ + (kAhead + line) * kCacheLine) & (capacity_ - 1));
  }
}

std::uint64_t AnswerCache::store(ByteView bytes) {
  const std::size_t left = capacity_ - (bytes_end_ & (capacity_ - 1));
  if (bytes.size() > left) bytes_end_ += left;
  const std::size_t offset = bytes_end_ & (capacity_ - 1);
  if (offset + bytes.size() > bytes_.size()) bytes_.resize(std::bit_ceil(offset + bytes.size()));
  bytes.copy(&bytes_[offset], bytes.size());
  return std::exchange(bytes_end_, bytes_end_ + bytes.size());
}

// A number that has wrapped may lead into another chain. The ages must rise, so the walk ends.
AnswerCache::Entry* AnswerCache::find(const CallKey& key) {
  std::uint32_t number = chains_[chain_of(key)];
  for (std::size_t least_age = 0;
       least_age <= age_of(number) && age_of(number) < entries_.size();) {
    Entry& entry = entries_[place_of(number)];
    if (entry.key == key) return bytes_end_ - entry.proof_at <= capacity_ ? &entry : nullptr;
    least_age = age_of(number) + 1;
    number = entry.earlier;
  }
  return nullptr;
}

Reply AnswerCache::reply_of(const Entry& entry) const {
  return {entry.certificate, stored(entry.proof_at, entry.proof_size),
          stored(entry.answer_at, entry.answer_size)};
}

void AnswerCache::prefetch(Prefetch step, const CallKey& key) const {
  const std::uint32_t& number = chains_[chain_of(key)];
  if (step == Prefetch::kIndex) return prefetch_line(&number);
  if (age_of(number) < entries_.size()) prefetch_object(entries_[place_of(number)]);
}

}  // namespace tidelock::frontend
