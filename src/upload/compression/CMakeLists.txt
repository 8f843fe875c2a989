pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
add_layer(DEPENDS haul_upload_protocol)
target_link_libraries(haul_upload_compression PRIVATE PkgConfig::zstd)
