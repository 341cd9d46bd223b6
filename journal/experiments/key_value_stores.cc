// Measures LMDB and RocksDB as the deduplication index. See journal/deduplication-index.md.
//
//   g++ -std=c++20 -O2 key_value_stores.cc -llmdb -lrocksdb -o key_value_stores
//   ./key_value_stores lmdb|rocksdb EMPTY_DIRECTORY KEY_COUNT BATCH_KEY_COUNT
//
// Both get the smallest possible value: 16 bytes that stand for a block number, offset and length.

#include <lmdb.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <functional>
#include <random>
#include <string>
#include <vector>

namespace {

using Key = std::array<uint64_t, 4>;

struct Store {
  std::function<void(std::vector<Key>&)> insert_batch;
  std::function<bool(Key)> contains_key;
};

Key MakeKey(uint64_t index) {
  Key key;
  uint64_t state = index * 0x9e3779b97f4a7c15;
  for (uint64_t& word : key) {
    state = (state ^ (state >> 31)) * 0xbf58476d1ce4e5b9 + 1;
    word = state ^ (state >> 29);
  }
  return key;
}

// MDB_NOMETASYNC is the weakest mode that leaves an intact database after a power loss.
Store OpenLmdb(const char* directory) {
  MDB_env* environment = nullptr;
  mdb_env_create(&environment);
  mdb_env_set_mapsize(environment, size_t{1} << 38);
  if (mdb_env_open(environment, directory, MDB_NOMETASYNC | MDB_NORDAHEAD, 0644) != 0) abort();
  MDB_txn* first_transaction = nullptr;
  mdb_txn_begin(environment, nullptr, 0, &first_transaction);
  MDB_dbi database = 0;
  mdb_dbi_open(first_transaction, nullptr, 0, &database);
  mdb_txn_commit(first_transaction);
  auto insert_batch = [=](std::vector<Key>& keys) {
    MDB_txn* transaction = nullptr;
    mdb_txn_begin(environment, nullptr, 0, &transaction);
    for (Key& key : keys) {
      MDB_val key_view{sizeof(Key), key.data()};
      MDB_val value_view{16, key.data()};
      if (mdb_put(transaction, database, &key_view, &value_view, 0) != 0) abort();
    }
    if (mdb_txn_commit(transaction) != 0) abort();
  };
  auto contains_key = [=](Key key) {
    MDB_txn* transaction = nullptr;
    mdb_txn_begin(environment, nullptr, MDB_RDONLY, &transaction);
    MDB_val key_view{sizeof(Key), key.data()};
    MDB_val value_view;
    const bool found = mdb_get(transaction, database, &key_view, &value_view) == 0;
    mdb_txn_abort(transaction);
    return found;
  };
  return {insert_batch, contains_key};
}

Store OpenRocksDb(const char* directory) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  rocksdb::BlockBasedTableOptions table_options;
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  rocksdb::DB* database = nullptr;
  if (!rocksdb::DB::Open(options, directory, &database).ok()) abort();
  auto insert_batch = [=](std::vector<Key>& keys) {
    rocksdb::WriteBatch batch;
    for (const Key& key : keys) {
      const char* bytes = reinterpret_cast<const char*>(key.data());
      batch.Put({bytes, sizeof(Key)}, {bytes, 16});
    }
    rocksdb::WriteOptions write_options;
    write_options.disableWAL = true;
    if (!database->Write(write_options, &batch).ok()) abort();
  };
  auto contains_key = [=](Key key) {
    std::string value;
    return database->Get({}, {reinterpret_cast<const char*>(key.data()), sizeof(Key)}, &value).ok();
  };
  return {insert_batch, contains_key};
}

void PrintPhase(const char* name, uint64_t operation_count, const std::function<void()>& phase) {
  const auto start = std::chrono::steady_clock::now();
  phase();
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%s: %.0f/s; so far %ld CPU s, %ld MB written, %ld MB peak resident\n", name,
              static_cast<double>(operation_count) / elapsed.count(),
              usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, usage.ru_oublock / 1953,
              usage.ru_maxrss / 1000);
  std::fflush(stdout);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const bool use_lmdb = std::string(arguments[1]) == "lmdb";
  const Store store = use_lmdb ? OpenLmdb(arguments[2]) : OpenRocksDb(arguments[2]);
  const uint64_t key_count = std::stoull(arguments[3]);
  const uint64_t batch_key_count = std::stoull(arguments[4]);
  PrintPhase("insert", key_count, [&] {
    for (uint64_t first = 0; first < key_count; first += batch_key_count) {
      std::vector<Key> keys;
      for (uint64_t i = 0; i < batch_key_count; ++i) keys.push_back(MakeKey(first + i));
      store.insert_batch(keys);
    }
  });
  constexpr uint64_t kLookupCount = 500'000;
  std::mt19937_64 random(1);
  for (const bool present : {true, false}) {
    PrintPhase(present ? "hit" : "miss", kLookupCount, [&] {
      for (uint64_t i = 0; i < kLookupCount; ++i) {
        const uint64_t index = random() % key_count + (present ? 0 : key_count);
        if (store.contains_key(MakeKey(index)) != present) abort();
      }
    });
  }
  std::_Exit(0);
}
