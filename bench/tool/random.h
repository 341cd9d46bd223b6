#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

#include "base/hash.h"

namespace zenith::bench {

// SplitMix64. Unlike the distributions of <random>, its results do not depend on the standard
// library, so a seed names the same tree on every machine. Not thread-safe.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  // Returns an independent generator for `key`, without advancing this one.
  Random Derive(uint64_t key) const { return Random(Random(state_ ^ Random(key).Next()).Next()); }

  uint64_t Next() { return MixBits(state_ += 0x9e3779b97f4a7c15); }

  // Returns a value in [0, limit).
  uint64_t NextBelow(uint64_t limit) { return Next() % limit; }

  // Returns a value in (0, 1].
  double NextFraction() { return static_cast<double>((Next() >> 11) + 1) * 0x1p-53; }

  bool NextBool(double probability) { return NextFraction() <= probability; }

  double NextLogNormal(double mean, double sigma) {
    const double radius = std::sqrt(-2 * std::log(NextFraction()));
    const double normal = radius * std::cos(2 * std::numbers::pi * NextFraction());
    return mean * std::exp(sigma * normal - sigma * sigma / 2);
  }

 private:
  uint64_t state_;
};

}  // namespace zenith::bench
