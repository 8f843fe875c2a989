add_layer(cluster DEPENDS haul_base haul_storage)
