pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_layer(storage DEPENDS haul_base PkgConfig::ISAL)
