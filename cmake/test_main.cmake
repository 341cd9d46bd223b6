# zenith_test_main: the entry point of every unit test program. It replaces the monotonic clock and
# the entropy source at link time, so the product has no hooks for them (journal/test-clock.md).

file(GLOB test_main_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/test_main/*.cc)
add_library(zenith_test_main OBJECT ${test_main_sources})
target_link_libraries(zenith_test_main PUBLIC zenith_base GTest::gmock)
foreach(symbol IN ITEMS
    fork getrandom nanosleep pthread_cond_clockwait timerfd_settime
    # std::chrono::steady_clock::now, std::random_device and std::future::wait_until.
    _ZNSt6chrono3_V212steady_clock3nowEv
    _ZNSt13random_device9_M_getvalEv
    _ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_steadyEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE)
  target_link_options(zenith_test_main INTERFACE LINKER:--wrap=${symbol})
endforeach()
