#include "leases/containers/hash_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace tidelock::leases {
namespace {

using Key = Ordinal<struct KeyTag>;

struct alignas(kCacheLine) Row {
  Key key;
  bool indexed = false;
};

// Small tables wrap round their ends often, and large ones have long runs.
TEST(HashIndex, FindsJustWhatItHoldsWhileRowsComeAndGo) {
  std::mt19937_64 random(1);
  for (const std::size_t size : {1000, 4000, 120'000}) {
    std::vector<Row> rows(size);
    for (std::size_t i = 0; i < size; ++i) rows[i].key = {i};
    HashIndex<Key, Row, &Row::key> index;
    for (int i = 0; i < 800'000; ++i) {
      Row& row = rows[random() % size];
      ASSERT_EQ(index.find(row.key), row.indexed ? &row : nullptr);
      row.indexed ? index.erase(row) : index.insert(row);
      row.indexed = !row.indexed;
    }
  }
}

// Full buckets pass entries on, round the table's end too. Zero is also the tag of a free slot.
TEST(IndexShard, FindsJustWhatItHoldsWhenHashesCollide) {
  std::mt19937_64 random(1);
  for (const std::size_t size : {9, 16, 40, 300}) {
    for (const ShortHash bits : {0x0U, 0x1U, 0x3U, 0x3e'0001U, 0x3f'ffffU}) {
      std::vector<ShortHash> hashes(size);
      std::ranges::generate(hashes, [&] { return static_cast<ShortHash>(random()) & bits; });
      std::vector<bool> is_held(size);
      IndexShard shard;
      for (int step = 0; step < 20'000; ++step) {
        const std::size_t i = random() % size;
        const IndexShard::Line line = (IndexShard::Line{1} << 42) - 1 - i * 1024;
        const auto is_wanted = [&](IndexShard::Line found) { return found == line; };
        ASSERT_EQ(shard.search(hashes[i], is_wanted), is_held[i] ? line : 0);
        const IndexShard::Entry entry = IndexShard::entry_of(line, hashes[i]);
        is_held[i] ? shard.erase(entry) : shard.insert(entry, /*load_limit=*/87);
        is_held[i].flip();
      }
    }
  }
}

TEST(HashIndex, TellsTextsApartByAnyOneByteAndByTheirLengths) {
  for (std::size_t size = 0; size <= 40; ++size) {
    const Bytes text(size, '\0');
    EXPECT_TRUE(are_same(ByteView(text), ByteView(Bytes(text))));
    EXPECT_FALSE(are_same(ByteView(text), ByteView(text + '\0')));
    for (std::size_t at = 0; at < size; ++at) {
      Bytes other = text;
      other[at] = 'x';
      EXPECT_FALSE(are_same(ByteView(text), ByteView(other))) << size << " " << at;
    }
  }
}

}  // namespace
}  // namespace tidelock::leases
