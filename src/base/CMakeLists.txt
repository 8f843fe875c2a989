add_layer(DEPENDS fmt::fmt tl::expected OpenSSL::Crypto absl::flat_hash_map absl::flat_hash_set
                  absl::btree absl::inlined_vector absl::strings)
