pkg_check_modules(mnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)
add_layer(runtime DEPENDS haul_base haul_wire haul_mptcp absl::any_invocable absl::hash
                          spdlog::spdlog PkgConfig::mnl Threads::Threads)
