add_layer(storage DEPENDS haul_base)
