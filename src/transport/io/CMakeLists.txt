pkg_check_modules(mnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)
add_layer(DEPENDS haul_os_runtime haul_transport_mptcp haul_transport_wire PkgConfig::mnl)
