# One libFuzzer program per file. scripts/fuzz builds and runs them.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
add_custom_target(fuzzers)
foreach(source IN LISTS fuzzer_sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE zenith_trace)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()
target_sources(profile_fuzzer PRIVATE ../src/worker/prefetch/heuristics/elf_dependencies.cc)
target_sources(publish_protocol_fuzzer PRIVATE
  ../src/origin/purge/content_scanner.cc ../src/origin/purge/purge_messages.cc ../src/publish/chunker.cc)
target_sources(read_protocol_fuzzer PRIVATE ../src/proxy/siblings/sibling_protocol.cc)
target_link_libraries(peer_protocol_fuzzer PRIVATE zenith_fetch)
target_sources(broker_protocol_fuzzer PRIVATE
  ../src/worker/privilege/broker_file_service.cc ../src/worker/privilege/broker_protocol.cc)
target_sources(cvmfs_fuzzer PRIVATE ../src/cvmfs/attribute_list.cc ../src/cvmfs/content_hash.cc
  ../src/cvmfs/inflater.cc ../src/cvmfs/signed_files.cc)
target_link_libraries(cvmfs_fuzzer PRIVATE OpenSSL::Crypto ZLIB::ZLIB)
target_sources(acl_fuzzer PRIVATE ../src/publish/access_acl.cc ../src/publish/nfs4_acl.cc)
target_link_libraries(grid_fuzzer PRIVATE zenith_grid)
target_link_libraries(replication_fuzzer PRIVATE zenith_replication)
