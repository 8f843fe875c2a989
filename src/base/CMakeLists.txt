add_layer(DEPENDS fmt::fmt tl::expected OpenSSL::Crypto absl::flat_hash_map absl::flat_hash_set
                  absl::btree absl::inlined_vector absl::strings)
find_library(UNISTRING_LIBRARY unistring REQUIRED)
target_link_libraries(haul_base PRIVATE ${UNISTRING_LIBRARY})
