// The entropy source of every unit test program. The linker substitutes it for getrandom and
// std::random_device, so it also yields the keys, IDs and seeds of the product.
#pragma once

#include <string_view>

namespace zenith {

// Restarts the random sequence from `test_name`. The calling thread has a sequence of its own, so
// its test data does not depend on how other threads are scheduled.
void SeedTestRandomness(std::string_view test_name);

}  // namespace zenith
